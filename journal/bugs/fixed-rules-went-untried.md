# A policy without `adaptive` gave its fixed rules untried

**Found by** reading: the trials of 0.9 left this case out, and their property test excused it.

**How it showed.** Under a reflection from port 161, a host that polls SNMP lost all of its own answers until the attack's hold was over.

**Cause.** Only adaptive policies' attacks were put on the docket, and only they were ever read.

**Fix.** Every Flowspec policy's fixed rules are tried, with one question for each match. A victim is read only if more than f routers show calm traffic that one of its rules matches, so a campaign on ordinary hosts costs no read. The read withholds the rule by the adaptive policies' own test, and mines nothing. If the flood then passes for 3 s, `otherwise` acts, or the list says why nothing does. A `broad` policy has agreed to drop ordinary traffic, so there the rule stays as a broad one.

Withholding on the trial's word alone was rejected: two stray samples at two routers would then take any host's protection away.

**Still open.** A service that at most f routers carry is not read under such a policy, and neither is an unconfirmed flood's victim.

**Tests.** `a_fixed_policy_withholds_the_rule_that_drops_a_service_and_then_takes_its_other_action_or_says_why_not` and `a_fixed_policy_reads_no_victim_whose_rules_pass_their_trial_or_are_opposed_by_one_router`. The property test in `services.rs` now gives such policies' victims services too.
