# A router that hid its cap on samples read clear

**Found by.** A scene of live faults, played by a model.

**How it showed.** Routers dropped samples beyond 300 a second, with no count of drops, no counters, and a pool of samples times rate. A flood of a
hundred times their traffic, of the usual mix, read as 1.5 times.

**Cause.** Every witness of drops that we had was the router's own word. The one sign left is in the samples: all other destinations vanish at once.

**Fix.** `background.rs` hashes destinations into 16 groups, and follows the quieter half. If that falls under a quarter of its usual rate while the
total has not fallen, the router abstains with `no_rate`.

**What did not work.** Comparing the whole mix of destinations was dropped on paper: on a small link one download ends and another begins, which looks
the same. The first thresholds, with no hysteresis on the background itself, let the router vouch again for a moment after 2 s.

**Cost.** A multiplication and an addition for each sample, and 100 bytes for each router. It gives unknown, not the attack. A flood that is spread
over as many /24s as the ordinary traffic still shows nothing.

**Test.** `crates/flow/tests/all/weights.rs`: `a_router_that_caps_its_samples_with_no_sign_abstains_while_a_flood_crowds_out_the_rest`.
