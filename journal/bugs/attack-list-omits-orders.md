# An attack's list left out the order that kept it unmitigated

**Found by** an independent test of the controller, run by a model.

**How it showed** After a `resume`, the pause was gone from the attack's orders. An earlier `divert`, and a refusal, were never there.

**Cause** An earlier order counted only if it was a pause that nothing had ended since. A route counted only if it had been sent.

**Fix** A pause, diversion or blackhole counts if it stood when the attack began. What waits or was refused counts while the attack is open.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `an_attack_lists_the_orders_that_stood_when_it_began`.
