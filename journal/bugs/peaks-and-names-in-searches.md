# A row overstated its peak, and a misspelt customer had no attacks

**Found by** an independent review, run by a model.

**Cause.** A victim's row adds up its regions' peaks, which may have come at different times. The ledger does not date a peak. `attacks --customer` never looked at the prefix list.

**Fix.** Such a sum reads "up to". An empty search warns if the list has no such customer.

**Test.** "a victim in two regions is one row with the reported total, and the sure size beside it", and `a_search_for_a_misspelt_customer_says_so`.
