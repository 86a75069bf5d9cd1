# An open flood's limits ignored the length of its packets

**Found by.** An independent test, run by a model.

**How it showed.** Pings that grew fewer and longer ended their attack. Under a ceiling in bits, a web server's small packets held one open, and dated it 9 s early.

**Cause.** Limits were turned into packets once, by the length at the onset.

**Fix.** Each stretch is held against the limits at its own mean length (`flood/limits.rs`). Usual traffic counts as the flood only if it was three quarters of what was named.

**What failed.** An empty sum of floats is -0.0, so an empty stretch first had a limit of minus infinity. An existing test of caches caught that.

**Cost.** None was seen.

**Test.** `lab/rig/tests/rig/tracker/changing.rs`: `so_is_one_that_turns_to_fewer_and_longer_packets`.
