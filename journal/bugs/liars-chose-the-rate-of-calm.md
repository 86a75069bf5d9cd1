# Liars chose the sampling rate by which calm is measured

**Found by** reading, by a model.

**How it showed** Two liars of three witnesses claimed 64 times coarser sampling just as a flood stopped, which delayed its end.

**Cause** The test of the end went by the median weight of the witnesses, and f of those can be most.

**Fix** Each witness's weight is held against its own at the last sight of the flood, and a change counts only if more than f show it. The other two medians are bounded on the side that liars could abuse.

**What did not work** Nothing else was tried. The early end, by claiming finer samples, has no test, since the rig's routers can only back off.

**Cost** Eight bytes for each witness.

**Test** `liars_that_are_most_of_a_floods_witnesses_do_not_choose_the_rate_that_measures_its_calm`, in the rig.
