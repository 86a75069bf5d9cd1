# Each restart of the servers put off an attack's end by 15 s

**Found by** an independent test of the core, run by a model.

**How it showed** A well-sampled flood through one of two cells had stopped. After a restart its attack stayed open 15 s more, and each further restart began the wait anew.

**Cause** A new judge takes a flood for as thinly sampled as it can have been. It believed a sender's long calm at once only if that sender had seen the flood, so it watched the other cell for the whole time itself.

**Fix** It also believes a sender that has every member of its groups, since that would see any flood there.

**What did not work** Nothing else was tried.

**Cost** The end can still come up to 15 s after the flood's, and in a split cell that long after the restart. Its date is right.

**Test** `a_new_judge_believes_at_once_the_long_calm_of_a_sender_that_has_a_whole_cell`.
