# The tapes of a collector's two cells replaced each other

**Found by** an independent test, run by a model.

**How it showed** A flood behind a guard that spans two cells of the same collectors was lost if it passed while the servers were down.

**Cause** A collector has a forwarder for each cell. The judge's tracker of spanning guards kept one tape, and one order of pages, for each sender.

**Fix** Both are kept by sender and cell.

**What did not work** Nothing else was tried.

**Cost** None was measured.

**Test** `collectors_of_two_cells_deliver_both_tapes_of_a_guard_long_after_its_flood`.
