# A restore ignored the rings

**Found by** an independent tester.

**How it showed** After a restore, the floods since the backup were never recorded. After a recovery, a survivor said that it had watched time whose floods were gone.

**Cause** An owner knew how far it had weighed only from its own file, which said nothing of what the ledger held.

**Fix** [Missed time is a debt](../missed-time-is-a-debt.md). Books name their ledger, and move on only once that has the runs.

**Test** `a_restored_server_replays_from_the_ledgers_last_watched_time`, and the tests in `crates/owner/tests/groups.rs`.
