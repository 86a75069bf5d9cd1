# A narrow walk waited for six of its stretches to end

**Found by.** Playing the rig's tests with [other seeds](../tests-that-passed-by-luck.md).

**How it showed.** A carpet that walked through a /24 in 4 to 6 s made up to 20 short attacks before it was named whole. Its test allows 16, and failed on 14 seeds of 24.

**Cause.** A /29 has too few addresses to show motion, so the walk was known only by six ends in turn. Each end comes 2 s after its stretch.

**Fix.** Six open stretches that began in the order of their addresses show a walk too. That cures the traced scene, but the test still fails on 5 seeds of 12, which were not traced.

**Test.** `a_carpet_that_walks_through_its_addresses_comes_to_stay_named`, in the rig.
