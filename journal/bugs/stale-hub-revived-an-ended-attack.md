# A restarted controller blackholed an attack that it had seen end

**Found by** an independent test, run by a model.

**How it showed** One hub was cut off from a zone in an attack. The controller saw the end through the other, restarted, and reached only the first. It announced the blackhole again, for as long as the cut lasted.

**Cause** A list of open attacks did not say how old its part for a missed zone was, and the plan took every list for the newest.

**Fix** Such a list has `copied`, the last verdict of each of those regions. If the controller has seen a later one, it keeps what it knows of that region until a stream has caught up.

**What did not work** On paper, ignoring every attack of a missed zone: a new controller must mitigate those. And going by the attack's own `seq`, which says when it began, and not whether a later verdict has ended it.

**Cost** One field. An attack that only such an old copy shows gets no route, even if it is still open.

**Test** `a_restarted_controller_takes_up_no_attack_that_it_has_seen_end`.
