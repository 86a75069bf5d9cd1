# A confirmed attack was also listed as unconfirmed

**Found by** an independent test, run by a model: once in 20 rounds of the demo. It was not reproduced, so both causes come from reading.

**Cause.** A sighting gave way only to an attack that had begun within 10 s of it. And it is kept for good after 10 s, even if its attack is recorded later, as after an outage.

**Fix.** A sighting gives way to any open attack on the same victim. The second cause is open. Keeping sightings on trial through an outage would cure it, but those are neither saved nor copied, so a restart would lose real ones.

**Test.** `a_long_attack_stands_for_a_sighting_of_its_own_victim_alone`, and `known_bug_the_first_moments_of_an_attack_that_is_recorded_late_are_kept`.
