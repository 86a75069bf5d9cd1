# Two outputs overwrote each other when ExaBGP ran in a container

**Found by** an independent test of the clients, run by a model.

**How it showed** The blackhole was missing in 31 of 100 looks, and both read `announced`.

**Cause** The relay told one controller's outputs by their process id, which reads 0 from another namespace.

**Fix** A controller gives its sockets abstract names with a random number of its own, and the relay reads that.

**What did not work** A line that names the controller would make an old relay hang up.

**Cost** None known.

**Test** `a_blackhole_with_a_community_of_its_own_outlasts_another_outputs_diversion`, whose ExaBGP now has its own namespace.
