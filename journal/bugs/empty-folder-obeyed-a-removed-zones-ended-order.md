# A controller with an empty folder obeyed an order that a removed zone had ended

**Found by** reading, as the cost of [an earlier fix](released-blackhole-returned-at-hubs.md).

**How it showed** In virtual time, a released blackhole was announced again.

**Cause** Once the zone was gone, only the controller's folder said that the order had ended.

**Fix** The controller's report lists those ends, and the next run takes them over.

**What did not work** Nothing else was tried.

**Cost** About 80 bytes in each report for each such order. A controller of a new name still obeys the order, since no zone knows of its end.

**Test** `an_order_that_only_a_removed_zone_had_ended_stays_over_though_the_folder_is_lost`.
