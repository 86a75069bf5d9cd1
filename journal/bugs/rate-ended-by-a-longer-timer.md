# A rate ended when its options' timer was lengthened

**Found by** the author of [the fix before](rate-overdue-after-a-burst.md), a model.

**How it showed.** With announcements each second and then each 40 s, the router counted a thousandth of its traffic from 13 s to 40 s.

**Cause.** An overdue rate was taken for the end of sampling. The earlier entry says that the two send the same. That was wrong: a router that stops sampling 1 in N counts N times as many packets.

**Fix.** `volume.rs` follows a process's sampled packets. If all its rates are overdue, each stands until those have risen by a sixteenth of the rate, or by its square root if that is more. A rate that alone is overdue ends as before.

**What did not work.** The level at the last announcement will not do as the usual one. A flood at that time would hide the rise, and the rate would stand for good.

**Cost.** A flood of over 62 times at 1 in 1,000, or 10 times at 1 in 100, still ended an overdue rate, which took [another fix](overdue-rate-ended-in-a-flood.md).

**Test.** `a_rate_outlasts_a_lengthening_of_its_timer` and the one after it, in `crates/flow/tests/all/sessions.rs`.
