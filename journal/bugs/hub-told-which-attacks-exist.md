# A hub told a customer which attacks exist

**Found by** an independent tester.

**How it showed** While a zone was out of reach, another customer's attack answered 404 and a missing one 503.

**Cause** The hub's copy can show an attack, but cannot vouch that there is none. The portal turned only the first into 404.

**Fix** Both answer 503 while the copy may be old. See [the decision](../whose-addresses.md).

**Test** `a_customer_reads_its_own_attacks_and_nothing_else_by_any_path`.
