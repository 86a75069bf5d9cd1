# A size threshold acted late while routes queued

**Found by** a review, run by a model.

**How it showed** By reading: over a second late.

**Cause** All new sizes waited behind a backlog of routes, since planning them is costly.

**Fix** Those that pass a policy's size or `min_routers` do not wait.

**What did not work** Nothing else was tried.

**Cost** Each size is compared with each written policy on arrival. That was not timed.

**Test** `only_growth_that_passes_a_threshold_goes_before_a_backlog`.
