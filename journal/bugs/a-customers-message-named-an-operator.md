# A customer's message named an operator

**Found by** an independent tester.

**How it showed.** A `[notify]` table with `customers` said "released by carol", although a customer's token is never shown people or reasons.

**Cause.** A route's reason was left out only if the route also covered other customers.

**Fix.** It is always left out for such a table.

**Test.** `a_customer_is_told_no_reason_and_a_route_that_covers_others_too_with_the_victims_prefix`, which used to expect the reason.
