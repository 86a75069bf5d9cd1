# An order to divert left the blackhole of another output

**Found by** an independent test, run by a model.

**How it showed** The order read `announced`, and the router held only the blackhole.

**Cause** An order won only within its output, and a blackhole wins among one peer's outputs.

**Fix** A policy asks for no blackhole where another output of that peer is ordered to divert the prefix.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `an_order_to_divert_overrides_the_blackhole_of_the_peers_other_output`.
