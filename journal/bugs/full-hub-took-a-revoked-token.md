# A hub with a full disk never learned of a revocation

**Found by** an independent test, run by a model.

**How it showed** Ten seconds later, it gave the revoked token a zone's backup.

**Cause** It fetched only versions that a slot on its own disk named.

**Fix** Each read of a zone's head also tells the version, and the hub fetches that. A backup waits for it, and then checks the token again.

**What did not work** Nothing else was tried.

**Cost** One more field between hubs and zones.

**Test** `a_hub_with_a_full_disk_learns_of_a_revocation`.
