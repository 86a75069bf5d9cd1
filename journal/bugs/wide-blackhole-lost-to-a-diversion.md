# An ordered blackhole did not discard a flood that a policy diverted inside it

**Found by** an independent test of the clients, run by a model.

**How it showed** A blackhole of a /23 read `announced`, but the diverted /24 in it won by its length.

**Cause** An order went before a policy only for the very same prefix.

**Fix** After each input, an ordered blackhole is also put on the policies' diversions inside it. They return when it ends. An attack that comes and goes beneath it gets its hold, since the blackhole may be hiding it.

**What did not work** I first added the blackhole to each victim's own wants. It then took the place of the victim's own blackhole, and went stale when a hold changed: the reference model failed at over 25 of 2,000 seeds.

**Cost** It first [took places from other attacks](wide-blackhole-ate-a-budget.md). An ordered diversion does not lift a policy's blackhole of a host in it, which is the usual last step of a ladder: `release` does.

**Test** `an_ordered_blackhole_also_takes_the_diversions_inside_it_until_it_ends`, the one after it, and the reference model.
