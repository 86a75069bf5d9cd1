# A removed router made its maintenance unwatched

**Found by** an independent tester. Two routers of five were in maintenance, and one was then removed. The time since the owner's last heartbeat was listed as unwatched for good, though the region had read clear.

**Cause.** A watch names the routers that it left out by a digest. The fold made that digest again from the cell's present roster, which lacked the removed router. So both counted as missed, which was more than f.

**Fix.** The fold takes the roster of the version that the owner went by.

**Test.** `the_time_of_a_routers_maintenance_stays_watched_when_that_router_is_removed`.
