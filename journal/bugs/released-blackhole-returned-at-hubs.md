# A blackhole returned when the zone that had released it forgot, or was removed

**Found by** an independent test, run by a model.

**How it showed** A release reached only one zone. After 4,000 more orders there, or that zone's removal, the hubs' controller announced the blackhole again.

**Cause** Only that zone's copy said that the order had ended.

**Fix** A zone keeps the last 4,000 ended routes and pauses from hubs apart from its other orders. A reader of hubs keeps the ends, replacements and released parts that it has seen, for as long as the order is listed. A controller saves those with its state.

**What did not work** On paper, keeping every end. Two orders with no stamp can each seem to have ended the other for a moment, and a repeat ends an order only by taking its place.

**Cost** Up to 4,000 more orders in a zone's state. A controller that starts with an empty folder after the removal obeys the order, which the hubs then list as standing.

**Test** `a_zone_still_knows_of_a_release_after_thousands_of_other_orders` and `a_blackhole_stays_released_when_the_only_zone_that_knew_is_removed_but_outlasts_its_repeat`.
