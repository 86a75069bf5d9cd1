# One liar lifted a flood to a blackhole

**Found by** an independent tester, on 0.8.0.

**How it showed.** A policy blackholed from 3 Gbit/s. A flood of 2.4 Gbit/s entered by three of four routers, and the fourth claimed a flood that it did not have. The customer was blackholed. A claim of 0.8 Gbit/s was enough, and that looks exactly like an even flood of 3.2, so no test for outliers could help.

**Cause.** Blackholes went by the sure size, which counts each of the f loudest routers as a typical one. That makes even floods read right, and lets liars add a third.

**Fix.** Blackholes and `broad` rules go by a third figure, the sum without the f loudest routers. The sure size is unchanged. [The decision](../trimmed-size.md) has the options.

**Tests.** `liars_add_nothing_to_a_trimmed_size` in `rule`, and `what_drops_ordinary_traffic_waits_for_the_trimmed_size_and_stays_while_it_hides_its_flood` in `controller`.
