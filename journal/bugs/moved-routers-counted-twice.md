# Routers that changed cells in a flood counted twice

**Found by.** An independent test, run by a model.

**How it showed.** After four of eight routers moved to a new cell, the sure peak was 1.7 times the truth, through 12 routers.

**Cause.** The fold adds cells up. The old cell's run kept its size and count from before the move, and the new cell's run was dated back over the same time.

**Fix.** A track ends its run when a witness leaves the cell, and begins another. The fold adds no run to others if one of its witnesses is now in another cell, whose runs may list it too.

**What failed.** The first fix did not ask whether the other cell lists the router. An independent test of it, run by a model, moved a router after a kept flood, which halved that flood's size: `a_router_that_moves_after_a_kept_flood_takes_nothing_from_its_size`.

**Cost.** If the move is known before the flood is first recorded, the time before it counts for its largest cell alone.

**Test.** `lab/rig/tests/rig/tracker/cells.rs`: `routers_that_change_cells_in_a_flood_count_once`.
