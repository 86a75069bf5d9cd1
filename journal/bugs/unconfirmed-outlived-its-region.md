# The diversion of an unconfirmed flood stayed for good if its region was renamed

**Found by** an independent test of the clients, run by a model.

**How it showed** It read `announced` long after the flood, and outlasted a restart.

**Cause** Only a status of its own region could end such a flood.

**Fix** It also ends when a working cluster no longer lists the region. Its hold then runs once that counts as removed, after an hour.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `an_unconfirmed_flood_ends_with_its_region`.
