# A customer that was renamed in a flood got the policy for everybody

**Found by** an independent test of the clients, run by a model.

**How it showed** The list and the rules were both changed. The customer's diversion was withdrawn, and its host blackholed.

**Cause** The name that the attack was recorded with went before the list's.

**Fix** The list goes first wherever it gives the address to a customer that a policy names. Elsewhere the attack's name counts, since the list may be a second old.

**What did not work** I also had an attack forget its customer when the list took its prefix away. A rename that reached the list before the rules then blackholed the host, so that did not land.

A test of this fix, run by a model, passed a /24 inside a named customer's block to one with no policy, and its host was blackholed. The list's name had won though it had no policy.

**Cost** An open attack whose prefix passes to a customer with no policy keeps its first customer's until it ends.

**Test** `an_open_attack_gets_the_policies_of_the_customer_that_the_list_names_now`.
