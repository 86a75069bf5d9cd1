# A twin that died in an outage is waited for after it

**Found by** the simulator, with seed 93035530. It is open.

**How it showed** A region read unknown until 3.3 s after its quorum had returned, which is 0.36 s more than the checker excuses.

**Cause** One collector of a pair crashed at 6.6 s. Its last batch waited in the servers until 8.7 s. A sender is live for 5 s from the fold of its batch, not from its arrival, so four past floods waited until it restarted at 11.7 s.

**Fix** None was tried. Counting from the arrival could let a healthy owner lapse after an outage, before its next batch is folded.

**Test** `known_bug_a_twin_that_died_in_an_outage_is_waited_for_after_it`.
