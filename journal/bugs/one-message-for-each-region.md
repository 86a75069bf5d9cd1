# A flood was notified once for each region

**Found by** a review, run by a model.

**How it showed** Each message gave the sum over all regions as the size in its own, so people added them up.

**Cause** Each region's attack was an incident.

**Fix** Attacks that meet on one victim share an incident. Its messages list them all, and it ends with the last.

**What did not work** On paper: telling only of the first region. Then some attacks would reach nobody.

**Cost** Two controllers that hear the regions over 2 s apart, in different order, name the incident differently. A campaign still counts each region's attack.

**Test** `a_flood_that_enters_by_several_regions_is_one_incident_until_it_has_left_them_all`.
