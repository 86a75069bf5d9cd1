# A blackhole outlasted the diversion that replaced it, after one that was refused

**Found by** an independent test of the controller's fixes, run by a model.

**How it showed** A blackhole, a refused diversion, rules that accept diversions, and a second diversion that ran out while the controller was down. The blackhole stayed.

**Cause** The ledger noted only the first diversion in `replaced_by`, and the controller [decides once](refused-diversion-ended-a-blackhole-later.md) whether that one counts.

**Fix** `replaced_by` names the last diversion, and the controller decides for each.

**What did not work** I weighed looking through the past orders. Those are read only at a start, so a controller that was cut off would still miss it.

**Cost** None known.

**Test** `a_diversion_that_was_missed_ends_a_blackhole_that_a_refused_one_had_left`, `a_blackhole_that_a_diversion_replaced_never_comes_back_on_top`.
