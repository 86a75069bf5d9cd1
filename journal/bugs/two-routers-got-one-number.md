# Two routers got one number

**Found by** an independent tester.

**How it showed** A cut-off zone's own servers confirmed router 50, and a hub confirmed another router 50 for a second zone. When the link returned, the first was dropped from its roster, as if it had moved.

**Cause** A hub demanded a number from the zone's own range only if another hub was out of reach too. It forgot that a zone's own servers also add routers.

**Fix** It demands that whenever any zone is out of reach.

**Cost** A program that adds routers during a zone's outage must use those ranges, or wait.

**Still open** A cut-off zone's own servers do not check the ranges, so one that is given a number of another zone's range can still lose that router.

**Test** `a_zone_that_is_cut_off_holds_up_no_change_of_anothers_routers`.
