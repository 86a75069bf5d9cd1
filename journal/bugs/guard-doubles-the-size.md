# A guard in its site's cell doubled every size

**Found by** a deployment from the manual, made by a model.

**How it showed.** A flood of 60,000 packets a second through two peering routers and a guard of two read as 120,000.

**Cause.** The cell added up all of its routers, and each packet passes an entrance and then the guard.

**Fix.** After the f largest and smallest have been clamped, the victim's guards and the other routers are added up apart. The larger sum is the size.

**What did not work.** Leaving the guard out of the cell's test was considered. One entrance and one active member of a large guard could then no longer confirm a flood together.

**Cost.** None measured. The cell's test against the floor still counts such packets twice.

**Test.** `a_guard_in_the_cell_of_the_entrances_does_not_double_the_size`, in `lab/replay/tests/traps/revisions.rs`.
