# `history` ran backwards between regions

**Found by** an independent test, run by a model.

**How it showed** It printed one region after the other, though the manual says oldest first. In CSV, an end had no customer.

**Cause** It never merged the regions, and only a begin names the customer.

**Fix** It merges by epoch, and looks up each attack's begin.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `history_is_oldest_first_across_regions_and_names_the_customer_of_an_end`.
