# A new output was sent the whole history of a region that had been renamed

**Found by** an independent test of the clients, run by a model.

**How it showed** A webhook that was added by a reload got that region's old attacks, from its first verdict.

**Cause** Each page of history went to every output. The new one had not heard of the region, and took it for [one that was added](new-regions-verdicts-skipped.md).

**Fix** A page goes only to the outputs that have a place in that region. Statuses and live verdicts alone give them one.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_new_output_gets_nothing_of_a_region_that_was_removed_before`.
