# A dismissal left the routes of its earlier stages

**Found by** an independent tester, in the change that fixed [an order's scope](../an-orders-scope.md). 0.8.0 did not have it.

**How it showed.** A service was named on one host and then on its /24. After `dismiss`, the /24 stayed diverted for the host's hold. With `unconfirmed = true`, the route also stayed for the flood's unconfirmed stage, and for as long as one router of another region carried the service.

**Cause.** The controller keeps those as victims of their own. 0.8.0's dismissal released the whole prefix, and the new one went by the attack's id and its own victim's pulses.

**Fix.** A dismissal also covers two things in its attack's region, if they have no more vectors and size than were seen: an unconfirmed flood on its victim that is over, and an attack on a narrower victim that had ended by the order's time.

**The first fix went too far.** It covered any unconfirmed flood in the prefix, and any narrower attack that had ended by now. A second tester showed that this took the route of a running NTP flood in another region, since an unconfirmed flood has no vectors to compare. It also took the hold of a real attack that paused later. So a service that one router of another region carries keeps its route until it is released.

**Left.** A controller that is down from the dismissal until the attack's end keeps those routes for their hold.

**Tests.** `a_dismissed_block_keeps_no_route_of_its_first_host_unless_that_is_another_flood_or_still_open` and `a_dismissal_takes_the_route_of_its_unconfirmed_stage_and_of_no_other_unconfirmed_flood` in `crates/controller/src/plan/tests/scopes.rs`.
