# An order that 0.6.0 had refused went out after the upgrade

**Found by** an independent test, run by a model.

**How it showed** A refused blackhole was announced once `allow` was widened.

**Cause** 0.6.0 saved no refusals, so each of its orders counted as accepted.

**Fix** Its saved rules give them when the state is read.

**What did not work** Nothing else was tried.

**Cost** An order that the last rules of 0.6.0 forbade must be given again, even if earlier ones allowed it.

**Test** `an_order_that_0_6_0_refused_stays_refused_under_wider_rules`.
