# Caches that started as a neighbour stopped were named as a carpet of ACKs

**Found by** the project's own tests.

**How it showed** Eight caches started just as a web server in their /24 stopped, and were an attack 9 s later.

**Cause** Their ACKs were held against their own areas, but their requests against the whole block, in which requests had fallen.

**Fix** If other traffic has doubled in a part's own areas, it explains at least as much as it has risen there.

**What did not work** Nothing else was tried.

**Cost** One more pass over a window for each candidate name.

**Test** `caches_that_start_as_a_neighbour_stops_are_no_carpet_of_acks`.
