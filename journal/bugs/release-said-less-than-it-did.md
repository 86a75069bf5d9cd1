# The manual and the page said that releasing a host leaves its /24

**Found by** an independent test of the clients, run by a model.

**How it showed** `release HOST` also withdrew the /24 that the host's attack had earned.

**Cause** The words were wrong. A release has always taken away all that the attacks inside its prefix have earned.

**Fix** The manual and the page's dialog say so, and the manual says how to keep the wider route.

**What did not work** I weighed changing the rule. Under the default policy `release VICTIM` would then do nothing, and programs that follow the manual of 0.4.0 would break.

**Cost** None.

**Test** The reference model holds the rule.
