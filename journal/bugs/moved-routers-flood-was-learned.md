# A collector that gained routers without their baselines learned their flood

**Found by.** An independent test, run by a model.

**How it showed.** Routers moved within 35 s of a first start. All three attacks ended for good.

**Cause.** No baselines had been deposited yet, and a run whose witnesses had moved was handed to nobody.

**Fix.** [The same handover](moved-silent-routers-ended-an-attack.md), which carries the run's baseline.

**Cost.** None.

**Test.** `lab/rig/tests/rig/tracker/cells.rs`: `a_collector_that_gains_flooded_routers_without_their_baselines_does_not_learn_the_flood`.
