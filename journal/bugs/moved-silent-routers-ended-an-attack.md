# Moving silent routers to another cell ended their attack

**Found by.** An independent test, run by a model.

**How it showed.** A flood's three routers moved to a cell of 16, and their exports followed 22 s later. The attack ended at the move, and the region read clear.

**Cause.** The fold ended such a run once the new cell had been watched for a while, whether or not the moved routers were heard there.

**Fix.** The fold treats the run as an unheard run of the new cell, and hands it to that cell's owners. They listen to its witnesses against its baseline, as after any restart. The special rule for moves is deleted.

**Cost.** None.

**Test.** `lab/rig/tests/rig/tracker/cells.rs`: `so_do_silent_witnesses_that_move_to_a_cell_which_is_heard`.
