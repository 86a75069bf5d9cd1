# A flood through several cells had the size of one

**Found by** an independent test of the core, run by a model.

**How it showed.** A flood of 3.2 million packets a second through four cells was recorded with a peak of 0.97 million. With five servers and two unequal cells, its size
jumped tenfold between reads.

**Cause.** A judge took the larger of any two groups' sizes. That is right for a guard and a cell, which see the same packets, but not for two cells. And a node kept whichever
judge had spoken last, though with over three servers each knows only its own cells.

**Fix.** A judge adds up the cells that confirm the flood, and says what each has. It leaves out a cell in which the victim's guard shows the flood, since that sees the other
cells' packets again. A node adds the newest figure of each cell, over all judges, and the peak follows that sum.

**What did not work.** Sharing a judge's total among its cells by the entrances' figures needs no new field. It fell on paper: only 32 are listed, and a liar chooses its own.

**Cost.** About 12 bytes for each cell in a flood's news. A flood that is over before it can be recorded has the largest size that one judge saw.

**Test.** `crates/judge/tests/sizes.rs`, and `the_parts_that_judges_of_different_cells_see_are_added_once_each` in `crates/node/tests/node/sizes.rs`.
