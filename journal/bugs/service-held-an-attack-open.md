# A service that began or grew in a flood held its attack open

**Found by.** An independent test, run by a model.

**How it showed.** A small game, one tunnel, or a resolver with ten times its answers kept an attack open for good.

**Cause.** A flood takes all samples of its class, and the end only counted them. Amplifiers' answers had no excuse at all.

**Fix.** A flood keeps 64 to 256 headers, shared evenly among its routers (`flood/specimens.rs`). A stretch needs only the floor while the rule's sieves find a hostile shape in them, from more than a few sources. Otherwise it needs the ceiling. Plain DNS answers excuse large ones while the flood has no other reflector. The same headers add the vector of a reflection that joins scattered UDP.

**What failed.** Having the rule confirm each flood anew was dropped on paper: thin floods would fail that and flap. So it takes evidence of a service to end one.

**Cost.** Up to 12 KB for each flood of UDP. Beside a large service the end takes 15 s, and beside calls it was dated 2.8 s late.

**Test.** `lab/rig/tests/rig/tracker/changing.rs`: `a_service_that_starts_in_a_flood_does_not_hold_it`.
