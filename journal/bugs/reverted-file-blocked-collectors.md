# A reverted file blocked new collectors

**Found by** an independent test, run by a model.

**How it showed** After an earlier `cluster.toml` was applied, the next new collector was refused.

**Cause** It got the id of the collector that the earlier file had revoked.

**Fix** New ids also come after the revoked ones.

**Cost** Not measured.

**Test** `a_collector_keeps_its_id_and_no_other_ever_gets_it`.
