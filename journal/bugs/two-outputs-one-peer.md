# Two outputs to one peer overwrote each other

**Found by** an independent test of the clients, run by a model.

**How it showed** With one output for diversions and one for blackholes, an ordered blackhole flipped at each repeat, and its end took the diversion too.

**Cause** Each output has its own table, and BGP has one route for a prefix.

**Fix** The relay keeps what each connection has announced. Between two of one process, the route with the BLACKHOLE community goes first, and the other comes back when it is withdrawn.

**What did not work** I weighed refusing such rules. They work for hosts, and a controller that did not start after its upgrade would be worse.

**Cost** The diversion reads `announced` beneath the blackhole. Without that community they still flip, and the relay cannot tell a process in another namespace, nor match an output that names the neighbor with one that does not.

**Test** `of_two_outputs_to_one_peer_the_blackhole_goes_first_and_the_diversion_comes_back`.
