# After damage to its state, the controller did not send its routes again, and a second start withdrew them

**Found by** an independent test of the controller's fixes, run by a model.

**How it showed** A power cut took the controller, ExaBGP and the quorum, and damaged `state.jsonl`. Nothing was announced until the quorum was back. One more restart withdrew the routes in mid-flood.

**Cause** A route that [was spared](copied-routes-withdrawn-in-an-outage.md) counted as leaving, with its withdrawal held back, so it had no job at all. And the first start wrote a sound file, with no sign of the damage.

**Fix** A spared route is restored and repeated like any other, if the rules allow it. One whose withdrawal had begun, or that the sound copy of the routes lacks, is not. The state has a fact that says it is incomplete, until the ledger has been read.

**What did not work** I weighed sparing every route with no claim at every start, which needs no new fact. A released blackhole whose withdrawal had not begun would then be announced again.

**Cost** A new kind of fact in version 4, written only after damage. An earlier build takes it for damage. A timed order that was lost with the damage stands until the cluster is back.

**Test** `every_start_after_damage_sends_the_routes_again_until_the_ledger_has_been_read` and the two after it.
