# After a recovery, `apply` undid changes by the API

**Found by** an independent test, run by a model.

**How it showed** The API took back two changes that an export held. After `ledger recover`, the next `apply` made them again, and two floods read clear.

**Cause** An export of another ledger cannot be the merge's base, since it may hold lost changes. Against the last applied file, a row that was changed and changed back shows no trace, so the export's row passed for the folder's edit.

**Fix** Each version lists the rows that were taken back since the last revision, and those stay. A recovery, which sees only `cluster.toml`, also lets the API win every conflict, and names the rows.

**What did not work** Naming the export's slot would tell `apply` whether it is in this history, but not a recovery, which lacks the export. That was only argued.

**Cost** A new variant of the manifest. Its table of prefixes is shared between versions, and emptied by each revision.

**Test** `a_recovery_lets_no_old_export_undo_what_the_api_has_taken_back`.
