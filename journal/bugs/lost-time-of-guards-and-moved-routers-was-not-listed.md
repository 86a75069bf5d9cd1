# The lost time of guards and of moved routers was not listed

**Found by** reading the code.

**How it showed** Floods were lost with nothing said if routers changed cell while their senders were cut off, or if no ring held an outage of a guard that spans cells.

**Cause** A replay went by the present roster, nothing before a new cell's first watch is a gap, and searches ignored the watch of the guards' owner.

**Fix** A replay uses the roster of its own time. A new cell's watch begins where that of its routers' former cell ended. The guards' gaps are listed for the cells that they join.

**Test** `a_flood_is_recorded_or_listed_though_its_routers_change_cell_while_their_senders_are_cut_off` and `an_outage_that_no_ring_holds_is_listed_for_a_guard_that_spans_cells`.
