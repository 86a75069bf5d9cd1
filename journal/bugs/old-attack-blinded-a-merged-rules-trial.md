# An old attack blinded a merged rule's trial

**Found by** an independent tester, on 0.8.0.

**How it showed.** Beside a lasting SYN flood on one host, a merged rule dropped another host's newer service. Once that flood was eleven minutes old, no address was spared at all.

**Cause.** A trial could only be asked through an attack, and took nothing after the oldest one's beginning for calm.

**Fix.** A trial names a prefix and no attack. Its calm ends 10 s ago, and leaves out only the packets of each address's own floods. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `a_rule_on_a_prefix_is_tried_on_the_calm_of_each_address_however_quiet_and_whatever_other_flood_it_has` in `evidence`.
