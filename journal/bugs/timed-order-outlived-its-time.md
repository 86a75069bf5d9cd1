# A timed order did not end without a quorum

**Found by** an independent test of the controller, run by a model.

**How it showed** A blackhole for 5 s stayed for as long as two servers were down.

**Cause** Only a server's list ended an order.

**Fix** The list carries the cluster's time, and the controller runs that on by its monotonic clock. It saves how far its own clock is from the cluster's, for a start with no cluster. It waits 1 s more, so that a list on its way revives nothing.

**What did not work** The first version [acted on attacks that were over](stale-attack-acted-on-at-a-start.md).

**Cost** If the machine's clock steps while the controller is down, and the cluster is out of reach too, the order ends early or late by that step.

**Test** `a_timed_order_ends_with_no_cluster_whatever_this_machines_clock_says`.
