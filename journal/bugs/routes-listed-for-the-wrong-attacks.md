# Routes were listed under the wrong attacks

**Found by** an independent test of the clients, run by a model.

**How it showed** After a restore, a new attack with an old id showed another victim's route as its own. And after 32 later attacks in its /24, an open attack was missing from its route.

**Cause** Routes kept the old ledger's ids, and dropped the oldest id whether or not that was open.

**Fix** A restore takes the ids out of the routes in force, and those of attacks that are still open come back. Ended attacks are dropped first.

**What did not work** Nothing else was tried.

**Cost** Routes that were withdrawn before the restore keep their ids.

**Test** `a_route_lists_its_open_attacks_and_none_of_a_ledger_that_is_gone`.
