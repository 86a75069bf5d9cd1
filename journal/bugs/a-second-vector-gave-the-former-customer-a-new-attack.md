# A second vector gave the former customer a new attack

**Found by** an independent tester, before any release had it. Behind NetFlow, a flooded prefix changed hands, and a second vector joined over 2 s after the cut. The next customer got an attack of no length and then another. The former customer got a new attack that lay wholly in the next one's time. Eight floods made 26 attacks instead of 16.

**Cause.** The second vector's run showed that the flood had outlasted the change, while the first vector's flows were still in the routers' caches. So the next customer's attack began with no run at its date, and ended at once. When the first run's flows came, the time between the cut and the second vector became an attack of its own, for the customer of that run's onset.

**Fix.** A run that its owner still follows goes on into the next attack. That attack is dated by the runs that are known to lie in it, and its end corrects the date. The later part of a run belongs to the customer of that part's start. Waiting for every run before the handover would have kept the attack from the next customer for a whole cache timeout.

**Cost.** If the first vector had stopped before the change, and no cache had said so yet, the next customer's attack still lists it.

**Test.** `a_cached_flood_that_gains_a_vector_after_a_change_of_hands_is_one_attack_for_each_customer`.
