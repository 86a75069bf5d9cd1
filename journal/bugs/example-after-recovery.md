# The example took a new attack for the old one with its id

**Found by** an independent test of the readers, run by a model.

**How it showed** After a recovery it never printed the first new attack.

**Cause** On 409 it forgot only the cursor.

**Fix** It ends all that it has shown.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `the_example_ends_the_attacks_of_a_lost_ledger_and_of_a_removed_region`.
