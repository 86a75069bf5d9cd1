# Rules that dropped nothing read `whole`

**Found by** an independent tester.

**How it showed** Ordinary SYNs under the rule for bare ones counted as mitigated, and were `whole` in the report. So were rules that dropped 38%. A twin's start turned an old filter from `unknown` into `part`.

**Cause** Any rule that named the attack and was not fixed counted as mined from it, though the rule for bare SYNs is a guess. The controller's note that rules fall short ends with the attack. A row's date is that of one controller, not of the order.

**Fix** The rule for bare SYNs earns nothing once its controller wants more. A report holds protection against the routers' marks: under two thirds dropped is `part`. No mark at all is `unknown` only under mined rules, since routers may drop without marking, and every fixed rule would otherwise read unknown there. An order is as old as its oldest row.

**Still open** The rule for bare SYNs reads `whole` until mining has found it short, so also in the first message. Without marks, or once the steps have expired, rules that fell short read `whole` afterwards. A lone controller with a new folder still dates an old filter anew.

**Test** `a_flood_is_protected_only_as_far_as_rules_that_were_taken_are_known_to_match_it` and `routers_marks_take_the_credit_from_rules_that_let_the_flood_pass`.
