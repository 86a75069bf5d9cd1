# Routers that were added long ago counted as joining again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A server that had missed the revision started ten minutes later, and every server read clear with 12 of 16 routers silent.

**Cause** The ten minutes ran from when each server took the revision.

**Fix** They run from the revision's date. A server that skips a revision cannot tell which one added a router, so it counts none as joining. Nor does it for a revision with no date.

**What did not work** Nothing else was tried.

**Cost** Such a judge reads unknown while many new routers are silent. Other judges can still vouch.

**Test** `a_server_that_missed_a_revision_gets_no_time_to_take_it`.
