# An export from before a restore overwrote a later revision

**Found by** reading [the fix](restore-refused-the-newest-folder.md) that caused it.

**How it showed** A folder exported revision 4. After a restore of revision 1, another folder applied its own revision 2. The first then replaced that, with exit 0.

**Cause** An export stood for every lower number, though a restore lets numbers be used again.

**Fix** Every recovery records the configuration, so the log knows whether its revision came through one. An export stands only for such a lower revision.

**What did not work** The first try noted the ledger in the manifest. Then `cluster.toml` alone no longer gave the digest that the log names, which a restore needs if that file is the last copy.

**Cost** One more slot in a recovery.

**Test** `an_export_from_before_a_restore_overwrites_no_revision_that_was_applied_since`.
