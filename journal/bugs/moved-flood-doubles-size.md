# A flood that moved between cells peaked at twice its rate

**Found by** an independent test of the core, run by a model.

**How it showed** The peak was nearly the sum of the rate in the cell that the flood left and in the one that it came to.

**Cause** A cell's figure stands for a second or so after its flood, and all cells' figures were added.

**Fix** Each figure says when its cell first and last saw the flood. The size is the largest sum over cells that had it at one time.

**What did not work** Adding only the freshest figures was rejected on paper, since a thinly sampled cell would drop in and out.

**Cost** Twelve bytes for each cell in a flood's news. A cell that joins is added a report later. A judge carried each cell's first date forward, so a flood that came back within seconds was still added to itself. It now dates a cell anew after half a second without the flood.

**Test** `a_flood_that_moves_between_cells_is_not_added_to_itself` and `nor_is_one_that_comes_back`.
