# A cache of one second put new servers over their ceiling

**Found by.** A review of the tests.

**How it showed.** Behind IPFIX caches with a timeout of 1 s, new UDP servers at 87% of their ceiling were named.

**Cause.** Their flows were single packets, and under 2 s old, so the exporter passed for one with no cache. A sweep's datagrams then filled time in their order, and nearly all of a second's samples were dated at its end. The shortest window saw six times the true rate.

**Fix.** A datagram whose records are out of order by over half a second shows a cache. Each flow is then dated by its own times.

**Cost.** Such an exporter now abstains as `slow`, as it already did from its first flow of two packets.

**Test.** `a_cache_of_one_second_does_not_put_new_servers_over_their_ceiling`, in the rig.
