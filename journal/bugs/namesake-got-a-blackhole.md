# ACME got acme's blackhole

**Found by** an independent tester.

**How it showed** With `acme` and `ACME` both listed, a flood on `ACME` was blackholed by the policy of `acme`.

**Cause** Policies compared names in lower case.

**Fix** They compare exactly. A name that is not listed still holds for its namesake, but drops nothing unconfirmed. See [the decision](../whose-addresses.md).

**Test** `a_customers_routes_do_not_depend_on_how_like_anothers_its_name_is` and `a_misspelt_customer_keeps_its_policy_but_for_drops_and_a_stranger_is_reported`.
