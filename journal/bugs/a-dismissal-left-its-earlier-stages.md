# A dismissal left the routes of its earlier stages

**Found by** an independent tester, in the change that fixed [an order's scope](../an-orders-scope.md). 0.8.0 did not have it.

**How it showed.** A service was named on one host and then on its /24. After `dismiss`, the /24 stayed diverted for the host's hold. With `unconfirmed = true`, the route also stayed for the flood's unconfirmed stage, and for as long as one router of another region carried the service.

**Cause.** The controller keeps those as victims of their own. 0.8.0's dismissal released the whole prefix, and the new one went by the attack's id and its own victim's pulses.

**Fix.** A dismissal also covers an unconfirmed flood, or an ended attack on a narrower victim, that lies in its prefix, began before it, and has no more vectors and size than were seen. An open attack on a host keeps its route, since it is an attack that nobody has dismissed.

**Tests.** `a_dismissed_block_keeps_no_route_of_its_first_host_unless_that_is_another_flood_or_still_open` and `a_dismissal_takes_the_route_of_its_unconfirmed_stage_but_not_of_a_far_larger_flood` in `crates/controller/src/plan/tests/scopes.rs`.
