# Silent routers with flow caches ended their attack

**Found by** an independent test of detection, run by a model.

**How it showed.** Three routers exported NetFlow 5 each second, and carried a flood. Their exports were lost for 20 s. The attack ended, and the region read clear.

**Cause.** Such a router counted as heard for 75 s after its last record, long after its flows had been played.

**Fix.** It is silent once its next sweep is half a second overdue, by its own last period. After that it must be heard for 2 s again, like any other.

**What did not work.** Nothing else was tried.

**Cost.** A cache that exports nothing at all once a flood stops cannot be told from one that is lost. If over f witnesses are like that, their attack stays open for ten minutes.

**Test.** `caches_that_fall_silent_keep_their_attack_open`, in `lab/replay/tests/traps/silence.rs`.
