# Moving an output dropped its held routes

**Found by** an independent test, run by a model.

**How it showed** The new output never got them, and the router lost them nine minutes early.

**Cause** A grant names its output, and an ended attack gains none.

**Fix** An output with a new receiver shares the grants of the others, at a reload or a start.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_new_output_gets_the_routes_that_are_held`.
