# The other family's ICMP got a rule for the victim's own

**Found by** an independent tester, on 0.8.0.

**How it showed.** `filter --protocol 58` on an IPv4 prefix announced protocol 1. An IPv4 flood of protocol 58 got the broad rule for ICMP, which dropped the victim's pings and none of the flood.

**Cause.** Rules and detection both took 1 and 58 for ICMP in either family, while the announcement went by the family.

**Fix.** A number stays a number until the rule's destination is known, and is `icmp` only in its own family. Detection files the other family's number under `other`, which has no broad rule and so gets `otherwise`. A row of expected traffic still reads either number as ICMP, since it drops nothing.

**Test.** `a_protocols_number_is_announced_as_given_and_is_icmp_only_in_its_own_family`, and `a_vector_is_covered_only_if_its_rules_match_every_packet_that_detection_counts_as_it`, which now has protocol 58.
