# A new zone lost the folder's new prefix

**Found by** an independent test, run by a model.

**How it showed** After `apply --zone` for the new zone, it read clear under a flood on that prefix.

**Cause** It copied the list of a zone that lacked the new revision, and the removal counted as the API's.

**Fix** While that zone is behind its folder, the new zone only gains rows. It stays marked as joining until all zones are applied.

**Cost** Not measured.

**Test** `a_new_zone_that_is_applied_first_keeps_the_folders_new_prefix`.
