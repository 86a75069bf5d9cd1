# A collector that lost most datagrams joined the floods that its twin heard apart

**Found by.** The maintainers, in looking for the cause of [the half-deaf judge](half-deaf-judge-joined-floods.md) elsewhere.

**How it showed.** With 92% loss at one twin, three pulses 3.5 s apart became one attack.

**Cause.** Its few samples were heavy, so it needed up to 15 s of calm, and held the attack meanwhile.

**Fix.** A run is also unheard once its flood has been missing for 2 s in which more than f witnesses had any loss.

**What failed.** Asking for half of the time to be lost was not enough: lost samples are made up for by weight, so 65 to 80% of the time counted as heard.

**Still open.** With one server, 29 of 100 seeds of that scene give a wrong number of attacks. In the one that was traced, the weights made up for every loss, so the tracker took its routers for coarse samplers that it had heard throughout. We guessed that one leap of the watermarks held both the gap and the next pulse, but parting runs there left 28 of 100. Untried: let the coverage say that losses were made up for, and count that as hearing little.

**Cost.** The end can still be shown some 3 s late, since that twin's watermarks lag. Its date is right.

**Test.** `lab/rig/tests/rig/hearing.rs`: `nor_does_a_twin_that_loses_most_datagrams`.
