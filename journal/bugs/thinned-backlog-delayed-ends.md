# After a sender's pause, judges needed up to 15 s of calm

**Found by.** An independent test, run by a model.

**How it showed.** A collector of a split cell stood still for 8 s. A flood of that time was joined to one that came 6.5 s later.

**Cause.** The sender merges its backlog into a few heavy samples. The judge's end test took their weight for the routers' sampling rate.

**Fix.** At a judge, the test goes by no more than the routers' own weight, or that of the samples in the lull.

**What failed.** Using the routers' weight alone ended a slow ramp in mid-flood: the expected count was in fine samples, and the observed one in merged samples.

**Still open.** In one of three reruns on real processes, on busy cores, one host of ten still had its floods joined. That is not traced.

**Cost.** None found.

**Test.** `lab/rig/tests/rig/hearing.rs`: `the_thinned_backlog_of_a_paused_sender_delays_no_end`.
