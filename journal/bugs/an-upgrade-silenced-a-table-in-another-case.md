# An upgrade silenced a table in another case

**Found by** an independent tester.

**How it showed** A `[notify]` table for `Acme` had told of `acme`'s attacks in 0.8.0, and told of none after the upgrade.

**Cause** Names became exact. Policies kept their meaning across the upgrade, and tables did not.

**Fix** A name in a state of 0.8.0 goes on meaning the one customer that it fits at the upgrade. The notifiers' state is now of version 4, and remembers that. A table that is new, or whose folder is lost, must have the exact name, since another customer's attacks must never reach it.

**Test** `a_table_of_0_8_0_keeps_the_one_customer_that_its_name_fitted_in_another_case`, on a state that 0.8.0 wrote.
