# A file came into force long after an upgrade

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** After an upgrade or a recovery, a `cluster.toml` that had only had a dry run was copied to the members. It was in force once all had restarted.

**Cause** A later file on most members [takes the place of an undated revision](upgrade-rolls-back-revision.md), and only `apply` gave the ledger a date.

**Fix** Once most members run an undated revision, they record it again with a date. A recovery dates its revision itself, as long ago, so that none of its routers counts as new.

**What did not work** I first meant any member to record the date. One that had missed the copy under 0.4.0 would then have beaten the two that ran the later file, and brought back revoked tokens.

**Cost** One slot after an upgrade. At the very first start of the new release a later file on most members still wins, since 0.4.0 left no trace of whether it ran.

**Test** `an_undated_revision_that_most_members_have_run_gives_way_to_no_file` and `the_revision_of_a_recovery_gives_way_to_no_file`.
