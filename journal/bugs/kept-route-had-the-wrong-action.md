# A shared relay kept a blackhole that had been released

**Found by** an independent test of the clients, run by a model.

**How it showed** A restarted controller sent its saved blackhole, read the release and withdrew it. The relay kept the prefix for the other controller's diversion, but with the blackhole's attributes, for up to a minute.

**Cause** A withdrawal that was kept sent ExaBGP nothing.

**Fix** It sends the keeper's own line if that differs.

**Cost** None known.

**Test** `a_route_that_is_kept_gets_its_keepers_attributes_back`.
