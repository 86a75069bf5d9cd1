# In a guard that spans cells, a router that hid a flood passed for a standby

**Found by** the project's own tests.

**How it showed** A flood through four routers read three quarters of its size if the one in the other cell hid it.

**Cause** A judge asks whether a router carries the victim only in answer to a page. A collector that hears its whole cell sent none until something rose.

**Fix** Such a collector tells of its progress while it follows any key of a guard that spans cells.

**What did not work** The first test had a flood of 4 s. The answer takes up to a second, and that seed then read 13% low, so its flood now lasts 8 s. It also plays a real standby.

**Cost** Such a collector sends its routers' progress once a second in calm.

**Test** `a_hiding_router_of_a_guard_across_cells_does_not_pass_for_a_standby`.
