# Alternating vectors made rules flap

**Found by** an independent tester, before the release.

**How it showed.** In a full budget, a flood that changed between two vectors every 3 s caused 20 changes at the router in 30 s, and passed for 8% of the time.

**Cause.** A [stopped vector's rule](old-vectors-filled-the-budget.md) gave up its place after one read, each time anew.

**Fix.** Once a stopped vector has returned, no rule of that attack gives way early again. The same flood now causes 2 changes, passes for 1% of the time, and ends up diverted. With no `otherwise`, the vector that lost its place passes until the budget has room.

**Test.** `a_vector_that_has_stopped_gives_its_place_to_the_next_but_not_in_a_pause_or_once_one_has_returned`.
