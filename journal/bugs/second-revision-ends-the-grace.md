# A second revision ended a server's time to take the first

**Found by** a test of the runbooks, which failed once in 180 runs on a loaded machine.

**How it showed.** `every_judge_moves_at_once_and_keys_rotate_and_both_outlast_a_restart` applies three revisions within half a second. A server read unknown in mid-flood: "this server does not run revision 4, which the ledger names".

**Cause.** A server has 2 s from a revision's date to take it, but the node remembered that only for the last revision. One that was still building revision 3 when the log named 4 was two behind, and so out of time at once. Its judges' findings were dropped by the others too. With a long prefix list, which takes a second to build, two `apply` commands in a row are enough.

**Fix.** The node keeps the deadline of each revision that was replaced in the last 2 s. None is lengthened: a later revision has a later date.

**What did not work.** The same test had also failed once in CI with "too few vantages heard", and the first guesses were the 450 ms that a new judge waits for claims, and `unheard`. Both were wrong. In three runs that logged each reading's lease, it never fell below 780 ms while the judges moved, so the move leaves no gap to widen. Holding the test's one thread of made-up routers for 1.3 s gives that failure word for word, with nothing in any daemon's log, as in CI; unknown is then the right answer. That it was the cause is likely and not proved. The test is as strict as before, and now says when its routers were behind and when each unknown was read. Fourteen copies at once on three busy cores failed 28 of 112 times, none with those words.

**Cost.** None measured. A list of at most a few entries.

**Test.** `a_second_revision_neither_shortens_nor_lengthens_the_time_to_take_the_first` in `crates/node/tests/node/revisions.rs`, which fails without the fix.
