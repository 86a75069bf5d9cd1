# A revision paused a collector's reading

**Found by** timing revisions at full size. It was a known bug of 0.8.0.

**How it showed** A change of routers, expected traffic or tokens stopped all reading for 30 to 280 ms, at 8,000 routers in a campaign. Floods were named that much later.

**Cause** All of a revision ran under the lock that readers need. It took new memory for every router and gave the old back. If a cell lost any router, it also copied all of that cell's baselines, even if no other cell here took the router.

**Fix** A revision has three steps, and only the second holds up reading. The first takes the memory, and copies baselines only for routers that join another tracker here. The third gives those to it, and frees the old cells.

**Result** One cell of 8,000 routers with 30 floods, on a busy machine, four times: the first step took 12 to 27 ms, the second 23, and the third 1 to 8. The copy that is no longer made took 260 and 350 ms. A campaign was not timed.

**Still open** The 23 ms, in which each router's decoder and link move to their new places and the tracker has one turn. That is as long as calm traffic waits anyway.

**Test** `traffic_is_read_and_weighed_while_a_revision_is_prepared`. No test times the pause.
