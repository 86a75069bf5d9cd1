# A late prefix list taught a baseline of nothing

**Found by.** An independent tester.

**How it showed.** A sender took a new prefix half a minute late. The prefix's steady service then became a lasting attack. With a sound twin that was already cured.

**Cause.** The sender dropped the prefix's samples, while its owners counted that time as heard, and spent the cold start on it.

**Fix.** Each router remembers when it was read from a stale sender. For addresses that were listed in that time, its own cold start begins at the end of it.

**Test.** `a_sender_that_takes_a_new_prefix_late_attacks_none_of_its_services`, in the rig.
