# A queue or a hidden cap that is there from the collector's start is not seen

**Found by** the authors of the fixes for [queues](delayed-exports-read-clear.md) and [caps](hidden-cap-few-destinations.md), both models.

**How it showed.** A router whose exports have always been 5 s late supports clear. So does one whose samples have always been capped, with no sign of drops.

**Cause.** Both are found by a change. With no time before, each sends the same bytes at the same times as a healthy router.

| the fault | the healthy router that sends the same |
|---|---|
| sFlow that is always 5 s late | One that booted 5 s later. sFlow has only an uptime |
| IPFIX or NetFlow that is always 5 s late | One whose clock is 5 s slow |
| Samples at a cap, with a false pool and no count of drops | One that takes every Nth packet of steady traffic |
| The same, with counters that show more packets | One that samples only a part of a port's traffic |

**Fix.** None is possible from the exports. A rule that doubts the left column leaves the right one unknown for ever.

**What did not work.** On paper: to save each router's lag with the baselines. That would only carry a queue over a restart, and a restart is the one cure for an uptime that stood still. A cap takes 2 s to show since 16 windows are needed to keep chance under one in a million.

**Cost.** None.

**Test.** `limit_a_queue_that_is_there_from_the_start_is_not_seen` and the one after it, in `crates/flow/tests/all/limits.rs`.
