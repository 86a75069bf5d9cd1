# With cached flows no route was ever withdrawn

**Found by** an independent test of the controller, run by a model, and a trial of the manual, run by a model.

**How it showed** In a region of NetFlow exporters every route stayed `held` for good.

**Cause** A hold stands still while its region is unknown, and cached flows never support clear.

**Fix** A judge says whether its calm routers and those whose cached exports are arriving make a quorum. If that holds in every cell, and nothing else makes the region unknown, its status has `cached_only`, and holds run. The end of an attack is recorded as late as the exports are, so when the hold is over they have covered as long a time after the flood.

**What did not work** The status's `reason` cannot serve. It is about the first cell with no lease, and names the commonest abstention even when most routers are dead.

**Cost** A new field in a status, and one between servers. A router whose exports stop still counts for its cache's timeout and 5 s, so a hold can run for that long on exports that never come. A flood that returns within the last timeout of a hold is seen after the release.

**Test** `a_hold_runs_where_cached_flows_are_the_only_reason_for_unknown`, `unknown_says_when_cached_flows_are_its_only_reason`, `the_view_says_whether_calm_and_cached_routers_make_a_quorum_together`.
