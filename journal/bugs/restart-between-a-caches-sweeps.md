# A restart that missed a cache's sweep ended its attack

**Found by** a test of a promise that 0.6.0 made and 0.7.0 had dropped.

**How it showed.** Twenty long flows left their caches every 20 s. The collector was down for one sweep, and the flood became two attacks with a hole of 30 s.

**Cause.** The new decoder took the timeout from the short flows that it had seen, and an adopted flood waits for 15 s of calm at most.

**Fix.** An adopted witness with a cache counts as silent for 62 s, or until it shows the flood.

**What did not work.** The handover's end delay passed the test too. It was not kept, since the former owner may not have known the timeout either.

**Cost.** A cached flood that ends in such a restart stays open for about a minute.

**Test.** `a_cache_is_silent_for_its_timeout_after_a_restart_a_lost_disk_or_a_move` in `lab/rig/tests/rig/exports/caches.rs`.
