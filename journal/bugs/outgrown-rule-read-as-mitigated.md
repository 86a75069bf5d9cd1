# A flood that had outgrown the held rules read as mitigated

**Found by** an independent test of the clients, run by a model.

**How it showed** A small NTP flood came in the hold of a large one, and turned into SYNs. The wall read "1 of 1 mitigated".

**Cause** A rule that had once been [listed for an attack](page-unmatched-rules.md) stayed so.

**Fix** It is taken off when the attack gains a vector or port that the rule was not made for.

**What did not work** Nothing else was tried.

**Cost** That attack's record no longer shows the rule that matched its beginning.

**Test** `a_held_rule_is_no_longer_listed_for_a_flood_that_has_outgrown_it`.
