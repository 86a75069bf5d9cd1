# A host was widened to a blackhole of a /22

**Found by** an independent test of the controller, run by a model.

**How it showed** With `blackhole.length_v4 = 22`, one flooded host took a /22 off the network with no confirmation.

**Cause** The limit of a /24 was tested on the victim, and not on the prefix that is announced.

**Fix** It is tested on both. The victim still counts, since the pieces of a wide one add up.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_host_that_is_widened_beyond_a_24_waits_for_a_person`.
