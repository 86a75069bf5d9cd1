# Loss at two routers kept a new service unlearned

**Found by** an independent tester, in the change that [keeps untested floods out of the baselines](../missing-samples.md). 0.8.0 did not have it.

**How it showed.** Two routers of five lost 70% of their exports while three services of UDP calls began, at 32 samples a second. None was learned, and all three became lasting attacks when they doubled.

**Cause.** The test of whether the rule had seen enough asked too much, in three ways. Each was tried on the tester's scene, once with two lossy routers and once with all five. The figures are false attacks, of three.

| the class is held back unless | two | all |
|---|---|---|
| the lossy routers alone gave twice the 192 samples of the most patient shape | 3 | 1 |
| they gave twice the 96 that a shape needs at all | 3 | 0 |
| all routers together gave twice those 96 | 0 | 1 |
| **all routers gave those 96 beyond chance, which is 125** | 0 | 0 |

**Fix.** The last row. The overloaded collector's 300 later floods were named under all four. Each figure is one run, and the column for all five routers is too near the line to trust: those services give about 74 samples in a window.

**Cost.** A flood that looks like open connections needs 192 samples while it is under the ceiling. With loss it can now be learned if it gives fewer than that, but over about 150.

**Test.** `a_service_that_begins_while_two_routers_lose_exports_is_learned_and_may_grow` in `crates/tracker/tests/tracker/missing_samples.rs`. Its first form passed without the fix, since twice the service stayed under the ceiling without the loudest router.
