# A quick restart was listed as unwatched

**Found by** an independent tester.

**How it showed** All servers were down for 2.3 s. Repeats filled that time and its flood was recorded, but searches listed it as unwatched for good.

**Cause** An owner dated its watch by when watermarks arrived, and a new one began at its first turn. The tracker kept another account of what it had heard. The same code called time watched if half of the routers were heard, although a flood can enter through f + 1.

**Fix** [Watched time comes from the tracker's own account](../what-an-owner-may-claim.md), for all but f routers.

**Test** `nor_is_an_outage_of_the_servers_that_repeats_fill` and `time_is_listed_if_more_routers_are_silent_than_may_lie`.
