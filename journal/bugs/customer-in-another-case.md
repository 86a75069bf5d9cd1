# A policy for Acme missed acme

**Found by** a trial of the manual, run by a model.

**How it showed** The victims fell to the general policy, a blackhole, with no word.

**Cause** Names were compared exactly, and the controller knew no list to check them against.

**Fix** They are compared as `attacks --customer` does. A name that the prefix list lacks is logged, also in a dry run, and is the controller's trouble.

**What did not work** Nothing else was tried.

**Cost** `/readyz` answers 503 while a policy names nobody.

**Test** `a_misspelt_customer_keeps_its_policy_but_for_drops_and_a_stranger_is_reported`. Names are [exact again](../whose-addresses.md) since 0.9.0.
