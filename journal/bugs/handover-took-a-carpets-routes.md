# A handover took a past carpet's routes from the report

**Found by** an independent tester, who checked the fix for customers' exact names.

**How it showed** After acme's /22 went to beta, a /24 that had been diverted in an earlier carpet left acme's report, which read "not mitigated".

**Cause** Whether a route inside a carpet was the customer's went by today's prefix list.

**Fix** The ledger records each withdrawn route with the customers of its time. See [the decision](../whose-addresses.md).

**Test** `no_later_prefix_list_changes_whose_a_recorded_route_was`.
