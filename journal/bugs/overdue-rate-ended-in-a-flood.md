# An overdue rate ended in a very large flood

**Found by** the author of [the fix before](rate-ended-by-a-longer-timer.md), a model.

**How it showed.** At 1 in 1,000, with its options overdue, a router counted a thousandth of a flood of 100 times its traffic.

**Cause.** A rise in all sampled packets was taken for the end of sampling.

**Fix.** The end of sampling raises the packets to every destination, and a flood only those to a few. So `volume.rs` also follows the median of 16 groups of destinations, and the rate stands while that has not risen.

**What did not work.** On paper: to weigh the groups by their usual packets. One download that ends as the sampling stops would then keep the rate, and a thousand times the traffic is a false attack.

**Cost.** A hash for each record with no rate of its own. If a link's traffic goes to under about a dozen /24s, or the flood to as many, the two still send the same. The rate then ends, and the router abstains until its next announcement.

**Test.** `an_overdue_rate_outlasts_a_flood_of_any_size_but_not_the_end_of_sampling` in `crates/flow/tests/all/sessions.rs`, and the one after it for what is left.
