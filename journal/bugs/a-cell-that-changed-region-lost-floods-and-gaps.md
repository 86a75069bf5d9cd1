# A cell that changed region lost its kept floods, and its unwatched times

**Found by** an independent tester. A cell was put in another region while its collectors were cut off. One flood of that time was in no attack, and another lacked its first 8 s. With no fault at all, a cell's unwatched times vanished from every search when it was moved or removed.

**Cause.** A collector files its runs under the region that it knows. That region's fold refused them, since the cell had left, and acknowledged their batch. A search looked only at the cells that each region has now.

**Fix.** The old region records a finished run of a cell that has only moved, but for the time in which the new region has that victim's attack. Passing the run on would need a write in another region's fold. So a flood that outlasts the cut has a part in each region, as any flood across such a move does. Searches also list the gaps of former cells, with no name for one that was removed.

**Tests.** `a_kept_flood_is_recorded_though_its_cell_has_changed_region_unless_that_region_has_it`, and `so_is_one_in_a_cell_whose_links_give_no_finding`.
