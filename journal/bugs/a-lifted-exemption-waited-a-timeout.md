# A lifted exemption waited a timeout

**Found by** an independent tester, before any release had it.

**How it showed.** An exemption was lifted in the middle of a flood behind flow caches. The first flows from after the change were exported 16 s later, but the attack came after 36 s.

**Cause.** The collector named the flood at once, from flows of the exempt time, and the fold rightly refused that run. A run was not sent again merely because its flood had been seen again. So the fold learned that the flood had outlasted the exemption only from heartbeats, which prove a flood up to a whole export delay ago.

**Fix.** A run from flow caches is sent once more when it first has traffic from after it was named. The fold's test is unchanged, so no flood is admitted on less evidence. It costs at most one more version of each cached flood.

**Left.** A flood whose last traffic passed between the change and its naming still waits for its end to be reported.

**Test.** `a_flood_that_outlasts_an_exemption_is_an_attack_once_later_flows_are_exported`, which also has a flood that stopped in time. The same scene in the rig was on time even without the fix, so it was not kept.
