# One liar made a whole tracker cold, and a customer was named

**Found by** an independent test of the core, run by a model.

**How it showed** The router that had been heard longest sent two NetFlow 5 datagrams, one with no rate and one with a rate. A host's standing SYN-ACKs through the honest routers were then named.

**Cause** A tracker is warm if its eldest router is, and that was chosen once a second. A corrected rate makes a router cold, and so can a change to cached flows. Until the next choice, all routers were weighed with no normal.

**Fix** The eldest is a warm router whenever there is one, heard or not, and is chosen anew as soon as it changes in either way.

**What did not work** Nothing else was tried.

**Cost** A pass over the routers each time that the eldest changes its kind of export.

**Test** `the_eldest_router_cannot_make_the_others_cold`.
