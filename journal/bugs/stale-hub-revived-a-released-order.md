# A restarted controller obeyed an order that it had seen released

**Found by** an independent test, run by a model.

**How it showed** A hub missed a release, which then ran out. The controller restarted, reached only that hub, and announced the blackhole again.

**Cause** It worked out how much it knew of each zone from the orders that still stood. With none standing, it knew nothing.

**Fix** It saves each zone's counts of given and ended orders, after the orders themselves.

**What did not work** On paper, the highest id that it has read. At a hub, an order that is copied late can have a lower one.

**Cost** One more fact in the state file, in the unreleased version 6.

**Test** `a_restarted_controller_takes_up_no_order_that_it_has_seen_released`.
