# A collector that returns names a service that grew while it was down

**Found by** an independent test of the core, run by a model. It is open.

**How it showed** A game server's traffic grew elevenfold in 100 s, with no alarm, while one of two collectors was down. That one named it on its return, and held the attack open against its twin.

**Cause** Saved normals count as current for two hours, and a key under attack learns nothing.

**Why it is not fixed** Nothing was built. By itself, the collector cannot tell this from a flood that began while it was down. Calling old normals cold would make it learn such floods, which it names today. Marking only its claims as cold lets the twin end the attack, but the collector would still confirm it and never learn. A fix needs the judges to tell a sender that its twin has overruled it.

**Test** `known_bug_a_twin_that_returns_names_a_service_that_grew_meanwhile`.
