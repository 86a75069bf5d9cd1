# An attack that was long over defeated a release

**Found by** an independent test, run by a model.

**How it showed** After a lost folder, the released route stayed `held` for a whole hold.

**Cause** Each attack in the history got a new hold, and shared in its neighbour's route.

**Fix** An attack whose hold has passed keeps no route that the last report lists only for later attacks on other victims.

**What did not work** Sparing attacks that have a grant, since the old one had inherited a grant during the start.

**Cost** None.

**Test** `a_neighbours_attack_that_is_long_over_defeats_no_release`.
