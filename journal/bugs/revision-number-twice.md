# A revision number that was raised by hand was used twice

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** After an edit that was numbered and applied by hand, the next `token` or `init --update` gave other contents the same number, and `apply` refused them.

**Cause.** The next number came from the last issue, which that edit had bypassed.

**Fix.** It comes from the later of that and [the revision in force](corrected-roster.md). A command that changes the file also goes past the number that is in it.

**Cost.** A number can be skipped.

**Test.** `a_number_that_was_raised_by_hand_is_not_used_for_another_change` in `tests/setup.rs`, and `an_edit_that_was_numbered_and_applied_by_hand_is_followed_by_the_next_number` in `tests/runbooks/slips.rs`.
