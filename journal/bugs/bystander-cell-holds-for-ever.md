# A cold cell with no flood kept an attack on whole links open for ever

**Found by** an independent test of the core, run by a model.

**How it showed.** One cell had a flood of the usual mix. Meanwhile another was added, or lost its baselines. After the flood the region read unknown with its alarm open, for good.

**Cause.** The attack ends when every cell is calm. Under its alarm a link with no baseline learns only once its packets have halved, and the other cell's never did.

**Fix.** Servers remember which cells the attack has hit. Once those have been calm for 2 s, links are told that the alarm is closed. The cold cell then learns, and the attack ends.

**What did not work.** Telling a cell that was not hit to learn at once was considered. It could be flooded too, with no baseline to show it.

**Cost.** A cold cell whose own flood of the usual mix outlasts that in the others learns it. A server that restarts after the flood does not know the cells, and goes on saying that the alarm is open.

**Test.** `a_cell_that_was_never_flooded_may_learn_once_the_flood_is_over_and_does_not_date_its_end`, in `crates/node/tests/node/links.rs`.
