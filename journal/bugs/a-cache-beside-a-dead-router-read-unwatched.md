# A cache beside a dead router read unwatched

**Found by** an independent tester.

**How it showed** With one flow cache and one dead router in a cell, all the time was listed as unwatched.

**Cause** The watermark leaves out the f slowest routers, so each moment was judged before the cache had exported it.

**Fix** A moment that would be unwatched waits for the routers that are still behind, if those can change that.

**Test** `a_flow_cache_beside_a_dead_router_leaves_no_time_unwatched`.
