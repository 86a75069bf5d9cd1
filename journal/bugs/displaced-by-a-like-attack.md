# An attack was displaced by one under twice its size

**Found by** an independent test of the controller, run by a model.

**How it showed** With a full budget, a flood that had grown by 70% lost its route to one 1.7 times as large.

**Cause** It was ranked by the size in its verdict, and later only by steps of an eighth.

**Fix** [Sizes are always read](routers-never-counted-again.md), and every rise counts.

**What did not work** Nothing else was tried.

**Cost** As there. A size can still be a second old.

**Test** `an_attack_is_displaced_by_its_size_now_and_not_by_that_in_its_verdict`.
