# The printed steps of a rotation left out the hubs

**Found by** an independent test, run by a model.

**How it showed** Both hubs lost the zone at its next restart.

**Cause** `rotate` printed the same steps for a zone as for a lone cluster. Only the manual had the hubs' step.

**Fix** It prints that step for a zone's folder.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `the_steps_of_a_zones_rotation_name_the_hubs`.
