# A test of orders followed an alarm that had already ended

**Found by** the test itself, in three of twelve runs on two overloaded cores.

**How it showed** The last order was not listed for the attack.

**Cause** The test took the first open attack. Under load that can be the alarm on whole links, which ends once the victim is named, and so before the order.

**Fix** The test waits for the attack that has a victim. All of 36 such runs then passed.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `an_attack_lists_the_orders_that_stood_when_it_began`.
