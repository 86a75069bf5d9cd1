# An older copy of the folder brought a revoked token back

**Found by** an independent test, run by a model.

**How it showed** A copy with one edit more than it had missed was applied with exit 0, and a revoked operator gave orders again.

**Cause** Only the revisions' numbers were compared, and nothing remembered a revocation. Keys and retired fleet secrets had the same hole.

**Fix** The configuration carries a `[revoked]` table, which servers, hubs, recoveries and folders all extend by one function. A folder notes the fingerprints of the revisions that it descends from, and `apply` needs the one in force among them, or `--replace`. See [the decision](../changes-that-knew.md).

**What did not work** Nothing else was tried.

**Cost** A `cluster.toml` with the table is version 4, and grows by 70 bytes for each token. A named token that 0.6.0 revoked is not in it, so only the lineage guards that one.

**Test** `a_token_keeps_its_role_and_no_older_copy_of_the_folder_brings_it_back`, and the tests in `revoked.rs`.
