# One router got a customer diverted whose policy is none

**Found by** an independent test of the controller, run by a model.

**How it showed** An unconfirmed flood on a bank's address fell to the general policy.

**Cause** An unconfirmed flood has no customer.

**Fix** Its customer comes from [the prefix list](carpet-overrode-a-policy.md).

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_route_is_not_widened_over_a_customer_who_wants_none_but_an_order_is_obeyed`.
