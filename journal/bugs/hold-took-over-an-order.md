# A timed order lasted until the end of a hold

**Found by** the reference model of the planner.

**How it showed** A pause took a held route away. An operator then diverted that prefix for one second, and it stayed for the rest of the hold.

**Cause** A hold kept whatever was in force that its attack had earned, whoever had put it there.

**Fix** A route remembers, on disk too, whether only an order has kept it in force. No hold keeps such a route. The model now forbids that, where it had required it.

**What did not work** I first let an attack earn any ordered route that was in force when it asked. The model showed at seeds 8028 and 31328 that this takes in a route that the order is about to give up. So a route that is leaving is not earned, and a reload decides the orders first.

**Cost** A flood that came and went unseen beneath an order gets no hold from that order's route.

**Test** `a_hold_takes_over_no_timed_order_for_a_route_that_it_had_lost`.
