# An expired blackhole was announced again

**Found by** an independent test, run by a model.

**How it showed** In one of 11 runs it returned for 0.7 s, while a zone was down and both hubs had just restarted. No log of that run was kept.

**Cause** Reading gave two ways, and it is not known which that run took. The controller worked out expiry afresh from each list of orders. A list that was held up has an earlier time. And each zone dates the expiry of a first try by itself, while a hub lists the latest that it has copied.

**Fix** A controller remembers for an hour that an order which it obeyed has run out, and does not take it up again.

**What did not work** On paper, a clock that never goes back. One stamp far ahead would then expire every new order.

**Cost** An order that a wrong time of the cluster's has ended stays over until the controller restarts. The memory does not outlast a restart.

**Test** `an_order_that_has_run_out_does_not_return_with_an_old_list_or_a_later_expiry`, and for the opposite case `an_order_returns_that_only_this_machines_wrong_clock_had_ended`.
