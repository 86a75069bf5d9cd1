# An attack that was recorded late was also listed as unconfirmed

**Found by** an independent test, run by a model.

**How it showed** A confirmed attack was among the unconfirmed floods, and counted against 28 innocent routers.

**Cause** A sighting was dropped only if its attack was open within 10 s.

**Fix** Each server reads the new verdicts, and marks the sightings that were an attack's first 10 s. The mark is copied and saved with the row.

**What did not work** On paper, removing the row: a peer's copy brings it back. Holding sightings back until a quorum returns would hide them in an outage.

**Cost** Each server reads each verdict once more. Those that were recorded before it started are left to its peers.

**Test** `the_first_moments_of_an_attack_that_is_recorded_late_are_listed_by_no_server`. The task that reads the verdicts has no test of its own.

`record.test.js` shows it in a browser, on a real deployment.
