# A paused twin kept a new attack from being diverted

**Found by** an independent test of the controller, run by a model.

**How it showed** Two controllers shared a relay, with budgets full of held routes. One was paused. The other left a new attack `queued`.

**Cause** A displacement says nothing of the flood, so the relay keeps the route for a twin that has announced it. The sender took `kept` for any failure, and went on counting the route in its own budget.

**Fix** A kept route gives up its place. Its withdrawal is still saved and tried again, so it is not stranded if the twin goes away.

**What did not work** I weighed sending the attack's epoch with a displacement. Then one controller's full budget would take a route from a twin that has room for it.

**Cost** A shared ExaBGP can hold both budgets at once, and holds more than one budget until the slower twin has displaced the same route. A kept route is listed only by the twin that wants it.

**Test** `a_route_that_is_kept_for_a_twin_frees_its_place_and_is_not_forgotten`.
