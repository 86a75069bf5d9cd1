# Orders that crossed ranked differently in a zone of which the hub had no fresh copy

**Found by** reading. An independent test's campaign, run by a model, then ended with a diversion in two zones of three; that run was not traced.

**How it showed** A blackhole was released in one zone, and stood in another for good.

**Cause** A hub with a full disk, or one that was catching up, sent that zone the order with no stamp, lest it rank below one that the hub had not copied. So it counted there by its arrival.

**Fix** Every zone gets the stamp. The hub first asks such a zone for its highest rank, and the other hubs for theirs.

**What did not work** The first version sent such a zone nothing, so hubs with full disks passed no release.

**Cost** One more round trip to such a zone. If the zone does not answer that, the order ranks there as it would after a miss and a second try.

**Test** `an_order_has_one_rank_in_all_zones_though_no_hub_has_a_fresh_copy_of_one`.
