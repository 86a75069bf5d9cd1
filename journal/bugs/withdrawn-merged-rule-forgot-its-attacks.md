# A withdrawn merged rule forgot its attacks

**Found by** an independent tester.

**How it showed** 600 hosts were filtered by merged rules. After the hold, the report had 130 mitigated, and "nothing" for the rest.

**Cause** `merged_for` was read from what is wanted, and nothing is at a withdrawal. Only the 32 attacks that the row names were left.

**Fix** It is saved with the sent rule. See [the decision](../what-counts-as-protected.md).

**Test** `a_merged_rule_is_on_record_for_every_attack_under_it_after_its_hold_and_a_restart`.
