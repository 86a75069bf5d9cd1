# A merged rule dropped a victim's expected traffic

**Found by** an independent tester, before the release.

**How it showed.** A victim's fixed rule was withheld for its row of expected traffic, and its neighbours' merged rule dropped all of that traffic.

**Cause.** Only calm samples kept an address out of a merged rule.

**Fix.** A read that finds a fixed rule against the victim's expected traffic keeps merged rules with that match off the victim. No router's word is involved, so no liar can split rules this way. An address with no attack, or whose attack is never read, is still not spared.

**Test.** `a_merged_rule_leaves_out_a_victim_whose_expected_traffic_it_matches`.
