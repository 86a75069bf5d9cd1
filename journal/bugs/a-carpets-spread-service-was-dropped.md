# A service that a carpet's hosts shared was dropped

**Found by** an independent tester, before the release.

**How it showed.** A fixed rule dropped all of a service that was a quarter of a /24's calm traffic.

**Cause.** Since [stray packets](stray-packets-cost-a-rule-its-hold.md) no longer make a rule suspect, a victim was read only if one address had 10 samples against the rule. The read itself counts them over the whole victim.

**Fix.** A trial sums each router's samples over the victim's addresses, and then leaves out f routers. Where a crowded answer has split a carpet's trial into parts, one sample that is not overruled is enough for a read.

**Test.** `a_service_that_a_carpets_hosts_share_is_spared_although_each_has_few_samples_of_it`.
