# A shared route named one customer, and an ordered one none

**Found by** an independent test, run by a model. The page also linked only the last of its attacks.

**Cause.** A controller's row has the customer of one attack, and an order has no attack.

**Fix.** A server names each row's customers from its prefix list, in `customer` and `other_customers`. The page and the command show them.

**Test.** `ordered_routes_name_their_customers_and_a_part_that_is_left_out_says_why`, and "a shared route names each of its attacks and customers".
