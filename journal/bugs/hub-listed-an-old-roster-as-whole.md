# A hub listed an old roster as whole

**Found by** an independent test, run by a model.

**How it showed** `/v1/vantages` lacked a new router, with no `incomplete`.

**Cause** A server with no quorum answers that request, and the hub took any answer for the newest.

**Fix** The hub still gives those routers, and names the zone in `missed`.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_list_of_routers_says_so_if_a_zone_has_no_quorum`.
