# A confirmed blackhole went with the folder, during the victim's next attack

**Found by** an independent test, run by a model.

**How it showed** In one round of random faults it was withdrawn and proposed again.

**Cause** The ended attack was read before its confirmation, and was dropped as no larger than the open one.

**Fix** An attack that the last report lists for a confirmed route is kept until its confirmation has been read.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_confirmed_blackhole_that_a_new_attack_keeps_outlasts_the_folder`.
