# Routers that were added long ago counted as joining again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A server that had missed the revision started ten minutes later, and every server read clear with 12 of 16 routers silent.

**Cause** The ten minutes ran from when each server took the revision.

**Fix** They run from the revision's date. A server that takes a revision late, or skips one, counts no router as joining.

**What did not work** The first fix gave a late server what was left of the ten minutes. An independent test then had such a server end an attack whose new routers had carried the flood and fallen silent before it started.

**Cost** Such a judge reads unknown while many new routers are silent. Other judges can still vouch.

**Test** `a_server_that_missed_a_revision_gets_no_time_to_take_it`.
