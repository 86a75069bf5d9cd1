# A victim kept its fragment rule and lost the one for its port

**Found by** an independent test of the clients, run by a model.

**How it showed** With room for one of its two rules, the one that matched the flood went.

**Cause** Rules of equal rank yielded in the order in which they are sent.

**Fix** They yield in the reverse order.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_victim_that_must_give_up_a_rule_keeps_the_one_for_its_port`.
