# A reload that would widen a held route, or change its rate, withdrew it

**Found by** a review of an earlier fix, by a model.

**How it showed** Taking a prefix out of `never` ended the hold of a /25 beside it. A new `rate_bps` ended every held rule.

**Cause** A hold keeps only what is in force, and what the new rules asked for never was.

**Fix** A hold keeps the route that it has inside the wider one. A rule that must go for its rate comes back with the new rate, as a [narrowed diversion](reload-dropped-a-held-route.md) does.

**What did not work** I first took any route inside that named the attack. The reference model showed at seed 92 that an ordered diversion of the host names it too, and so outlived its order. Now the victim must have asked for that route. That is not saved, so a start goes by the ids, and seed 513 showed that it must do so before it reads new orders.

**Cost** A start decides every claim twice. A narrower route that is also ordered at a restart ends with that order.

**Test** `rules_that_would_widen_a_held_route_leave_it_for_the_rest_of_its_hold`, `a_held_rule_takes_its_new_rate_for_the_rest_of_its_hold`.
