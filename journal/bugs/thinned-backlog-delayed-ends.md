# After a sender's pause, judges needed up to 15 s of calm

**Found by.** An independent test, run by a model.

**How it showed.** A collector of a split cell stood still for 8 s. A flood of that time was joined to one that came 6.5 s later.

**Cause.** The sender merges its backlog into a few heavy samples. The judge's end test took their weight for the routers' sampling rate.

**Fix.** At a judge, the test goes by no more than the routers' own weight, or that of the samples in the lull.

**What failed.** Using the routers' weight alone ended a slow ramp in mid-flood: the expected count was in fine samples, and the observed one in merged samples.

**Two more causes.** One host of ten still had its floods joined, in one of three runs on real processes. The rig showed the same with floods through two routers.

- The backlog's samples were too few to name the first flood, but helped to name the second. Their mean rate was that of a thin flood, so the onset was sought across 6.5 s of calm. A judge now holds each gap against the rate outside it. Counting unheard gaps too made an overloaded judge date a flood 1.1 s late.
- The tape ended before the calm after its flood. If the next flood was on by the playback, the taped one was taken for that, and dropped. The [live pages](half-taped-flood.md) after a tape are now played too.

We first guessed at a heavy sample that was left in the lull. Mending that changed nothing, and was taken back. The test is `a_flood_in_a_backlog_is_neither_joined_to_the_next_nor_dropped_for_it`.

**Still open.** With sixteen clusters of real processes on four cores, one run in eight failed both before and after these two fixes. The one after joined six hosts of ten. So there is another cause, which the rig has not shown.

**Cost.** None found.

**Test.** `lab/rig/tests/rig/hearing.rs`: `the_thinned_backlog_of_a_paused_sender_delays_no_end`.
