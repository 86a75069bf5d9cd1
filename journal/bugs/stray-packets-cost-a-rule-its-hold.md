# Stray packets cost a campaign's rules their holds

**Found by** an independent tester, before the release.

**How it showed.** 200 hosts had been probed thinly, and were then flooded through routers that hide what they drop. Their fixed rules were withdrawn up to 78 times in 40 s.

**Cause.** A trial's answer had no count of samples, so two strays made a rule a suspect. The rule hid its flood, the attack ended before its turn to be read, and the rule was given up.

**Fix.** Each header of that answer says how many samples it stands for. A rule is a suspect only with as many as a read needs to take it away: 10 for a fixed rule, and 3 for another. Sending ten headers in place of a count would have made each answer hold a tenth of the addresses.

**Test.** `stray_packets_cost_no_rule_its_hold_if_its_attack_ends_unread`.
