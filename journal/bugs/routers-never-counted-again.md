# An attack that spread to enough routers stayed proposed

**Found by** an independent test of the controller, run by a model.

**How it showed** `diversions` said "fewer than 5 routers see it" while `attacks` said 6.

**Cause** Live figures were read only if a threshold of size or a queue needed them.

**Fix** They are read each second while any attack is open.

**What did not work** Nothing else was tried.

**Cost** One request a second from each controller during attacks, and a line of state when a peak rises. Not measured.

**Test** `an_attack_that_spreads_to_enough_routers_is_acted_on`.
