# The list of attacks answered 503 after a recovery

**Found by** two independent tests, of the clients and of the operator's tools, each run by a model.

**How it showed.** After `ledger recover` had given up some slots, that server answered 503 for `/v1/attacks` while a new attack was open, and kept counting damage.

**Cause.** The index was made again, but an open attack's row of ends is blank and was never written. New attacks took the numbers of those that were given up, and found their ends.

**Fix.** Indexing an attack's begin blanks its end. So the index's own repair mends a folder that is already in that state.

**What did not work.** Blanking alone failed the test, which stops right after the founding: the index's old mark was still on disk. It is now reset there first.

**Cost.** One more read for each page that begins attacks, away from the alarm's path. While a damaged index is written again, an attack answers 503 between the passing of its begin and of its end.

**Test.** `attacks_that_a_recovery_gave_up_leave_nothing_in_the_index` in `crates/store/tests/store/backups.rs`.
