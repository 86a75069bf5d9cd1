# One controller withdrew a route that another still held

**Found by** an independent test of the clients, run by a model.

**How it showed** On a shared ExaBGP, a controller that had missed a returning flood cut the other's longer hold. One that made room in its budget did the same in mid-flood.

**Cause** The relay passed any withdrawal whose epoch was as new as the announcement's.

**Fix** A withdrawal for a sweep, a budget or a reload names epoch 0, so it yields to any connected controller that wants the route.

**What did not work** I weighed keeping every route until all its announcers have withdrawn it. A frozen controller would then block an operator's release.

**Cost** That controller's output reads as failing until the other lets go. Two controllers with full budgets can still choose different routes, and so give a shared peer more than one budget. Neither knows the other's choice, and ranking by size alone would make floods take turns.

**Test** `a_controller_that_missed_a_flood_does_not_withdraw_what_another_still_holds`. What remains is `known_bug_two_controllers_can_pass_the_budget_of_a_peer_that_they_share`.
