# Tolerated routers that were silent held every attack open

**Found by** an independent test of detection, run by a model.

**How it showed.** Every fourth of 256 routers sent nothing. The region read clear, but no attack ever ended.

**Cause.** A page lists its unheard routers in 32 runs at most, and merged the nearest runs over the routers between them. Always the same ones, so under half of the cell ever counted as heard.

**Fix.** Pages take turns to be exact in one stretch of the roster. Judges already added up whom they had heard.

**What did not work.** A bit for each router was considered. It does not fit a page for a large cell, and a sender can be a revision ahead of its judge.

**Cost.** With over 32 runs an end waits until most turns have come. In the test, with 150 runs, that is under 2 s.

**Test.** `tolerated_routers_that_are_silent_hold_nothing_however_they_are_scattered`, in `lab/replay/tests/traps/silence.rs`.
