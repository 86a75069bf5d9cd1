# Moving a cell listed watched time as unwatched

**Found by** an independent tester, before any release had it. With no fault, a cell was moved to another region, and searches listed 5 to 10 s before the move as unwatched. When it was moved back, they listed its whole stay in the other region.

**Cause.** An idle owner tells of its watch once a minute, so the old region's record of it stopped short of the move. And each region's gaps were worked out from its own watches alone.

**Fix.** A cell's gaps come from the watches of all regions together. Each is listed under the region that watched the cell last before it. For a minute after a cell has left a region, that region's receipts ask its owners for heartbeats. Ignoring the last minute before a move would have hidden real gaps.

**Test.** `a_cell_that_changes_region_is_unwatched_only_while_neither_region_watches_it`.
