# A held rule counted for a flood of another vector

**Found by** an independent tester.

**How it showed** A report called a SYN flood mitigated "after 0.0 s" by the NTP rule that an earlier attack had left in hold-down.

**Cause** A row names only 32 attacks, so the report counted any rule on the victim's own prefix.

**Fix** A rule counts only for the vectors that it can match. See [the decision](../what-counts-as-protected.md).

**Test** `a_rule_on_the_victim_counts_only_if_it_can_match_the_flood_or_is_from_before_0_9_0`.
