# A new zone lacked the API's prefixes

**Found by** an independent test, run by a model.

**How it showed** Every command exited 0, but the zone recorded no flood on them.

**Cause** `init` made the zone from the folder alone.

**Fix** `init` marks the zone as joining, and `apply` then copies the list in force from another zone, or fails. A hub's list names a zone that lacks a row as `missed`.

**What did not work** Demanding an `export` first would still miss what is added before the hubs know the zone. That was only argued.

**Cost** None.

**Test** `a_zone_that_is_added_later_gets_the_prefixes_of_the_api`.
