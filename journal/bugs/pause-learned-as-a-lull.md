# A paused collector learned its pause as a lull

**Found by** an independent test of the core, run by a model.

**How it showed.** A collector that was paused for minutes lost its baselines. On its return it named a standing service as a flood.

**Cause.** The first fold after the pause covered all of it, and had hardly any samples. Five minutes replace a whole normal, so that fell to nearly nothing.

**Fix.** After a stall as long as the longest window, learning starts again from the present.

**What did not work.** Nothing else was tried.

**Cost.** The last seconds before such a stall are not learned.

**Test.** `a_pause_of_minutes_leaves_the_normals_as_they_were`, in `lab/replay/tests/traps/restarts.rs`.
