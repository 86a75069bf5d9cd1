# Damage hid which survivor had the longest history

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a lost majority, one flipped bit made `ledger show` print 2 as the last slot of a disk that had 12. The runbook then chose another disk and erased this one. Four shown verdicts were lost, though the two disks held them all.

**Cause.** `show` printed how far a recovery could read. Only `recover` warned of more, and neither named holes in the history below the checkpoint.

**Fix.** Both commands print the same: the disk's true last slot, each hole, and any damage that hides later slots, with what to do about it.

**What did not work.** Nothing else was tried.

**Cost.** `recover` now reads the whole disk first, as `show` does.

**Test.** `damage_does_not_hide_which_survivor_has_the_longest_history` in `tests/runbooks/loss.rs`.
