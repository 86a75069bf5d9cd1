# A wide blackhole took the places of other attacks

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** An upstream that had no diversion was sent a /24 for each of the core's, and a far larger flood lost its blackhole there.

**Cause** [The blackholes inside a wide one](wide-blackhole-lost-to-a-diversion.md) went to every output, with the order's rank.

**Fix** They go only to the diverting output, or to one that may share its BGP peer. They take only free places.

**Cost** Where a second output to the same peer is full, the diversion still wins there. The blackhole is listed as queued.

**Test** `a_wide_blackhole_takes_no_more_places_at_another_peer_and_none_from_an_attack`.
