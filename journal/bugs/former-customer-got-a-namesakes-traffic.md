# A former customer's traffic was replaced by its namesake's

**Found by** an independent tester.

**How it showed** Once the prefixes of `acme` had gone, `traffic --customer acme` printed the steps of `ACME`, and the token of `acme` got 404.

**Cause** A listed name in any case came before the record of the exact name.

**Fix** A search takes another spelling only if the typed one has no record. A token's name is never respelt. See [the decision](../whose-addresses.md).

**Test** `a_name_is_taken_for_another_only_if_it_is_nobodys_and_that_one_is_alone`.
