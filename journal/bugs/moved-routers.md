# Routers that moved to another cell lost their victims' baselines

**Found by** an independent test of operations, run by a model.

**How it showed.** Four routers moved to another cell on the same collector. A flood of 800 Mbit/s through them then read clear throughout.

**Cause.** Only the decoder and the link's baseline moved with a router. The other cell's tracker took it for a new one, and learned the flood as its first normal. A cell that was itself new took the normals of just one old cell.

**Fix.** Each cell adds the normals of its newcomers to its own, from every cell that they come from. They bring an even part of the normals that routers share.

**What did not work.** Nothing else was tried. A router that moves to another collector still starts cold.

**Cost.** The old cell's normals are encoded once while traffic waits. Baselines by length do not move, so for some minutes a flood of one size on such a key must outgrow all sizes of its class.

**Test.** `routers_that_move_to_another_cell_keep_their_normals`, in `lab/replay/tests/traps/revisions.rs`.
