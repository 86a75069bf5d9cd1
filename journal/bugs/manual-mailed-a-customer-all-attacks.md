# The manual's example mailed one customer all attacks

**Found by.** An independent test, run by a model.

**How it showed.** Acme was mailed another customer's name, address and flood.

**Cause.** `[notify.acme]` lacked `customers`.

**Fix.** The example has it, and the changelog tells those who copied it.

**Cost.** None.

**Test.** None of the example. `only_the_named_customers_floods_are_told_and_only_once_they_are_large_enough` covers the key.
