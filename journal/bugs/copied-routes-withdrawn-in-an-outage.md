# A start on a damaged state withdrew its routes while the cluster was down

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** After a power cut the controller came back before the servers, and withdrew its routes after 3 s, in mid-flood.

**Cause** [The copy of the routes](unsaved-routes-were-sent.md) has no claims, so nothing wanted them.

**Fix** After damage, a route that nothing wants stays until the plan has read the ledger, or until a reload.

**What did not work** I weighed holding back every delivery until then, which would delay new floods by up to a minute.

**Cost** They were [not sent again, and a second start withdrew them](spared-routes-were-not-sent.md).

**Test** `a_route_whose_claim_was_lost_to_damage_stays_while_the_cluster_is_out_of_reach`.
