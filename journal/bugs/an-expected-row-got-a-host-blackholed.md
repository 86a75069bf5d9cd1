# A row of expected traffic got a host blackholed

**Found by** an independent tester, before the release.

**How it showed.** A prefix had a row that expected SYNs to port 443. A flood of 40-byte SYNs, at 12 times the row's ceiling, got no rule, and `otherwise = "blackhole"` acted. Without the row it was filtered.

**Cause.** Rules had just learnt to [spare expected traffic](rules-ignored-expected-traffic.md). A row of SYNs stood for SYNs of any length, so it forbade the rule for bare ones. More widely, a row was spared at any price, even that of a blackhole, which drops the row's traffic too.

**Fix.** Expected SYNs are taken not to be bare, unless the row names lengths. And if a read falls short, it is weighed again without the rows. If those rules do not fall short, they are taken, and the rows stay overruled for that attack, since the rules may now hide the flood. Where [doubt diverts](../doubt-diverts.md), rows are always spared.

Ignoring the rows under every policy that may blackhole would have been simpler, but would drop a game's port that a cut spares for nothing.

**Cost.** A read that falls short is mined twice, if its victim has a row. All of a victim's rows give way together, even if only one was in the way.

**Test.** `expected_syns_are_taken_to_be_ordinary_ones_and_leave_the_rule_for_bare_syns` and `expected_traffic_is_spared_at_the_cost_of_a_diversion_but_never_of_a_blackhole`.
