# A lifted exemption waited a timeout

**Found by** an independent tester. **It is open.**

**How it showed.** An exemption was lifted in the middle of a flood behind flow caches, with timeouts of 30 and 15 s. The first flows from after the change were exported 16 s later, but the attack came after 32 to 37 s.

**Cause.** The collector names the flood at once, from flows of the exempt time, and the fold rightly refuses that run. A run is not sent again merely because its flood has been seen again. So the fold learns that the flood has outlasted the exemption only from heartbeats, which prove a flood up to a whole export delay ago.

**What failed.** The outbox sent a cached run once more when it first had traffic from after its naming. That passed the test below, but real processes still took 33 s. They also took 33 s when the tracker reported the run at that moment. So the cause is not complete. An untested guess is that the tracker's last sight itself waits for all caches. Neither change was kept. The same scene in the rig is on time with or without the outbox's change.

Refusing only closed runs would be quick, but would raise an attack for exempt traffic whose end has not been exported yet.

**Test.** `known_bug_a_cached_flood_that_outlasts_an_exemption_waits_a_whole_timeout` shows the outbox's part only.
