# A former customer's policy blackholed the new one

**Found by** an independent test, run by a model.

**How it showed** A row was corrected from acme to globex in mid-flood, and acme's policy blackholed the host when the flood grew.

**Cause** Where the list named no customer with a policy, the customer at the start of the attack counted, for good.

**Fix** The list decides once it is known. If a new attack names a customer with other policies, nothing new is announced until the list has been read again. No blackhole is announced before the first read. A test that demanded the old policy for an open attack now demands the present one.

**What did not work** Nothing else was tried.

**Cost** A flood in the second after such an edit waits up to a second.

**Test** `a_former_customers_policy_does_not_blackhole_the_new_one`, `an_attack_that_names_another_customer_waits_for_the_list`.
