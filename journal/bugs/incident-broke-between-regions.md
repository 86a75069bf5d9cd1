# An incident broke as its flood passed between regions

**Found by** an independent test, run by a model.

**How it showed** After an absence, a controller sent `ended` while an overlapping attack in another region was open, and then began a new incident. And a flood that returned to its first region lost its first vector and its start.

**Cause** Both came with [one incident for all regions](one-message-for-each-region.md). An end did not look at the attacks that waited for their first message, and an incident kept one attack for each region.

**Fix** An end waits for an overlapping attack that is being gathered. One victim's attacks are joined in the order of their starts. An incident keeps 16 attacks, and beyond that forgets the smallest that is over.

**What did not work** On paper, delaying every end by 2 s.

**Cost** If one region's history arrives over a tenth of a second after the other's, the incident can still break.

**Test** `an_incident_passes_from_region_to_region_and_ends_with_all_its_floods`.
