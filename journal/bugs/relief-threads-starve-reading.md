# A collector's relief threads starved its reading

**Found by** an independent load test, run by a model. With 3,000 victims, a collector lost 45% of its datagrams, and its region read unknown for 12 s.

**Cause.** Relief threads are woken when reading falls behind. Each also weighed the cells that it had touched, so all of them queued for one lock while the sockets overflowed.

**Fix.** Only the first thread weighs. With that one change, the same test lost nothing and never read unknown.
