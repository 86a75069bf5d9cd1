# One zone's withdrawal took another's route

**Found by** an independent tester.

**How it showed** With two zones' controllers on one webhook, the end of one's hold took the route from a flood that ran in the other, for 10 to 16 s.

**Cause** Each withdrew what its own regions no longer needed.

**Fix** The withdrawal waits while a controller of other regions wants the route. See [the twins' rule](../controllers-that-know-less-than-their-twins.md).

**Test** `tests/zones/other_zones.rs`, and `two_zones_controllers_withdraw_a_route_only_once_neither_needs_it`.
