# A template without a forwarding status made good rules fail

**Found by** an independent tester, on 0.8.0.

**How it showed.** Routers had the status in their IPv4 template only. Rules dropped all of an IPv6 flood, which read as 0% discarded, and the victim was diverted. A status of 0, which means unknown, read as forwarded too.

**Cause.** One flag for each router said that it marks drops.

**Fix.** Each sample says whether its own export has a status, and the flag is gone. A router counts as marking only if most of this flood's samples have one.

**Test.** `only_a_records_own_status_says_whether_its_packets_were_dropped` and `a_router_that_marks_drops_only_in_other_records_than_the_floods_makes_no_rule_fail`.
