# A slight rise past a ceiling was sized with the usual traffic

**Found by** an independent test, run by a model.

**How it showed** A host with 280,000 packets a second and a ceiling of 300,000 got 100,000 more. The peak read as all of its traffic, and the end came late.

**Cause** A router carried a flood only with 1.5 times its baseline. So that a smaller rise had witnesses at all, the usual traffic was declared to be the flood.

**Fix** That now holds only where the usual traffic is itself within a sixteenth of the ceiling. Otherwise the flood is the rise. It lasts while it has a third of the way to the ceiling, and a router with that much above its baseline carries it.

**What did not work** Nothing else was tried.

**Cost** The size has the noise of all the host's traffic: nine runs read 9 to 48% too high, where it was 280%.

**Test** `a_small_rise_over_a_ceiling_is_sized_and_dated_without_the_usual_traffic`, in the rig.
