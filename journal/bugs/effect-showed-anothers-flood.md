# A carpet's effect drew another customer's flood

**Found by** an independent tester.

**How it showed** A bank's /25 lay in a /22 under a carpet of 0.8 Gbit/s. The /22's customer read the bank's 6.2 Gbit/s in its effect and its report.

**Cause** Steps were summed over the whole victim, and have no addresses to filter by.

**Fix** Senders sum the customer's part apart. Its effect and its report have only that, which also ends them when the prefix changes hands. See [the decision](../whose-addresses.md).

**Test** `nothing_that_is_sent_to_one_customer_changes_what_another_is_shown` and `a_former_customers_steps_end_when_the_prefix_changes_hands`.
