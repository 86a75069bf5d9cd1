# A missed `release --all` left a held blackhole

**Found by** an independent test, run by a model.

**How it showed** A controller that was stopped or cut off from the pause until `resume` kept the route.

**Cause** Past orders were read only at a start, and then only made a grant a suspicion.

**Fix** They are read after any gap. A lapsed release or pause takes the grants and suspicions of each attack that ended before it did.

**What did not work** Nothing else was tried.

**Cost** One read of the recent orders after each break in the stream.

**Test** `a_pause_that_came_and_went_unseen_ends_a_hold`.
