# A customer was told that another's blackhole protected it

**Found by** an independent tester.

**How it showed** An operator had blackholed a bank's host inside a customer's /22. That customer's message about its own carpet named the host and said `protected`, and `/v1/customers` counted the carpet as mitigated.

**Cause** Every route inside a victim counted as the victim's. The portal also showed the part of a carpet's own routes that covered only another customer.

**Fix** A route inside a victim counts only if it covers an address of the victim's customer. A wider one that covers others is told with the victim's prefix. See [the decision](../whose-addresses.md).

**Test** `another_customers_route_inside_a_carpet_is_not_the_carpets` and `nothing_that_is_done_to_one_customers_addresses_changes_what_another_is_told`.
