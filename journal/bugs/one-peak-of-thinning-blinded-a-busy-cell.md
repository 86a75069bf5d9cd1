# One peak of thinning blinded a busy cell

**Found by** CI, when the property of debts first ran beside the rule that heavy thinning supports no calm. Seeds 7 and 8 failed.

**How it showed** Senders that fill their budgets returned from an outage, and 10 to 100 s of the time after it were listed as unwatched, although its samples had come.

**Cause** A router counted as blinded by the most weight that its samples had had in the present overload. A sender that fills its budget never stops thinning, so one peak counted until the baselines had learned a heavier weight.

**Fix** A router remembers when its samples were last thinned that much, and only time up to then is blinded. It costs one comparison for each thinned delivery.

**Test** Seed 7 of `each_second_of_each_flood_is_in_an_attack_or_listed_and_what_the_rings_hold_is_not_listed`.
