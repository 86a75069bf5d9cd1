# Mined rules never settled

**Found by** an independent tester, on 0.8.0.

**How it showed.** UDP of 900 to 1,100 bytes on a quiet host got rules for single lengths, which changed 70 to 120 times in 30 s for no gain.

**Cause.** Eight lengths were picked from 200 for having most samples, and their gain was measured on the same samples. Only one rule's worth of noise was taken off.

**Fix.** Each new rule's gain is lowered by two deviations of its own samples. Judging the rules on the next read was rejected, since it would delay every real change by 0.4 s.

**Test.** `settled_rules_for_single_lengths_are_not_traded_for_others_that_look_better_by_chance`.
