# A thin DNS flood had no name, where 0.6.0 gave one

**Found by** an independent test, run by a model.

**How it showed** An outside population (seed 9101) was caught to 89.5%, against 92.1% by 0.6.0. A replay in the rig gave the same figure, and the whole difference was one flood of 0.11 Gbit/s.

**Cause** It passed the rule, but both of its sampled first fragments came through one router of the guard. A vector needs more than f routers, so the flood waited for a name until it was over.

**Fix** After 4.8 s, eight later fragments from eight sources name it `fragment`, if four of them are full.

**What did not work** Believing the one router was rejected, since a liar could then add a vector.

**Cost** Such a flood may never get the vector `dns`, which a longer wait would have given it.

**Test** `full_later_fragments_name_a_thin_flood_whose_first_ones_only_one_router_has`, in the rig.
