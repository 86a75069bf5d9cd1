# A cached unconfirmed flood ended at each export

**Found by** an independent tester.

**How it showed** Behind a flow cache, a steady flood through one router was recorded as many floods of 0 s, and told as ended each time. Its released route returned at the next export.

**Cause** A judge dropped a sighting after 2.25 s, though the router could not show the flood again before its active timeout.

**Fix** The judge keeps each router's 16 largest for as long again as that router's exports lag, and joins their sights. The history counts such a flood as open, but dates it by its sights. So it is listed, and diverted if a policy says so, for one timeout after its last export.

**Test** `a_flood_behind_a_flow_cache_is_one_flood_until_an_export_lacks_it_and_no_router_keeps_many`, and `a_flood_that_a_judge_awaits_between_exports_is_current_but_dated_by_its_sights`.
