# A dead cell made a rule flap

**Found by** an independent tester, before the release. 0.8.0 did not have it.

**How it showed.** Another region's collector was down, routers hid what they dropped, and two routers had each sampled a stray packet like the flood's. A steady flood's fixed rule was withdrawn 17 times in 45 s.

**Cause.** The strays made the rule a suspect, and only a read with every group's calm cleared a suspect. The rule hid its flood, the attack ended, and the rule was given up as unread. The trial, which goes on while a group is unheard, would also have raised the suspicion again after each read.

**Fix.** A suspicion names the group that raised it. A read with that group's calm answers it for the rest of the attack and its hold. A group that is heard later can still raise its own.

**Test.** `a_rule_that_a_read_has_cleared_is_held_while_a_cell_is_down_and_goes_if_that_cell_then_shows_a_service`.

**The same with no fault** was [a campaign whose victims had been probed](stray-packets-cost-a-rule-its-hold.md).
