# `apply` skipped its checks after a lost disk

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** A member was rebuilt with the folder's next `cluster.toml`. Asked to apply that file, it listed no change and checked nothing.

**Cause.** It compared the file with the one that it ran, which was the same.

**Fix.** A server now [goes back to the ledger's revision](unapplied-revision-spreads.md), unless it has moved. One that has moved checks against the ledger's revision from its disk, or answers 503 if it lacks that. A cell need keep no judge if all have moved already, since nothing could then be applied.

**Cost.** None.

**Test.** `a_member_that_was_rebuilt_with_the_next_file_does_not_take_that_for_the_one_in_force` and `servers_that_have_all_moved_with_their_disks_can_record_that` in `tests/runbooks/slips.rs`.
