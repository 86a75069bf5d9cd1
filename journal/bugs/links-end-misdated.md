# An attack on whole links was dated by the return of another cell

**Found by** an independent test of the core, run by a model.

**How it showed.** A flood ended at 6 s. The collector of a cell with no flood was down until 36 s, and that became the attack's end.

**Cause.** The end was the latest start of calm among all the region's cells.

**Fix.** It is the latest among the cells that the attack has hit, where a server knows those.

**What did not work.** Nothing else was tried.

**Cost.** None. If every server restarts between the flood and its end, the end is still dated by their return: links remember nothing.

**Test.** `a_cell_that_was_never_flooded_may_learn_once_the_flood_is_over_and_does_not_date_its_end`, in `crates/node/tests/node/links.rs`.
