# The state dropped old orders that still had force

**Found by** reading, and shown on real processes by an independent tester. After 4,000 further orders, a controller with an empty folder only proposed routes that a person had approved. After 8,000, a zone that had been cut off kept a released blackhole.

**Cause.** The state kept one confirmation for each attack, though each approves only its own routes. It kept an ended blackhole for the zones that had missed its end, but not the release, which is what a hub forwards.

**Fix.** It keeps each confirmation that alone approves some route, and the orders that ended, replaced or cut down one of the hubs' routes. A new kind of entry brings that rule, so old logs add up as they did.

**Tests.** `every_approval_for_an_open_attack_outlasts_any_number_of_orders_and_a_repeated_one_does_not` and `a_release_that_another_zone_may_have_missed_outlasts_other_endings_and_is_forwarded_with_its_scope`.

**Left.** A cut that outlasts 4,000 ended routes still strands one: `known_bug_a_release_is_forgotten_once_thousands_of_later_routes_have_ended`. So does one of 8,000 orders, if the zone that took the release never had the route.
