# acme was told of ACME's attack

**Found by** an independent tester.

**How it showed** A table with `customers = ["acme"]` got the address and sizes of a flood on `ACME`. So did `attacks --customer acme --csv`.

**Cause** The notifier and the search of attacks folded case.

**Fix** Both compare exactly. A table whose customer is not listed logs and reports the listed spelling. See [the decision](../whose-addresses.md).

**Test** `nothing_that_is_done_to_one_customers_addresses_changes_what_another_is_told`.
