# A region can read unknown as its last attack ends (open)

**Found by** an independent test, run by a model.

**How it showed** Once, for 0.2 s, with "a flood was seen, and its alarm is not recorded yet".

**Cause** A late end waits 0.8 s in the ledger for other owners, which counts as a verdict that is owed. The node applies the clear before its recorder has said that nothing waits any more. That gives the same symptom; the finder's run was not traced.

**Fix** None yet. A fold would have to say in its outline whether any victim still waits.

**What did not work** I first had the node count the waiting victims itself. It keeps only the folds' outlines, so that count is always zero, and the region would have read clear beside an unrecorded flood. My first guess, an end that waits for a twin, did not show it.

**Cost** None.

**Test** `known_bug_a_region_reads_unknown_until_its_recorder_has_seen_an_end_that_had_waited`.
