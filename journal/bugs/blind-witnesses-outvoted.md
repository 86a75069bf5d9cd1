# What two routers showed was taken as seen through three others' fault

**Found by** an independent test of the latest fixes, run by a model. The fix for [a fault near a flood's end](fault-near-a-floods-end.md) had made it far easier to hit.

**How it showed.** Three of a flood's five routers lost their rates. The other two showed it for 2 s more. The attack then ended in mid-flood, and the region read clear.

**Cause.** A key had one sight for all its routers.

**Fix.** Each router that shows the flood has its own. It keeps that while it is silent or may be missing the flood, and loses it once it could have shown the flood again.

**What did not work.** Nothing else was tried.

**Cost.** A key keeps one entry for each of its entrances.

**Test.** `only_the_routers_that_show_a_flood_through_their_fault_vouch_for_its_end`, in `lab/replay/tests/traps/faults.rs`.
