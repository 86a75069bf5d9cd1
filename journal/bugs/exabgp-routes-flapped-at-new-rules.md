# Routes flapped at ExaBGP after a new community or neighbor

**Found by** an independent test, run by a model.

**How it showed** The router got a withdrawal of each route, and the route again a moment later.

**Cause** A withdrawal went before each change of attributes, since ExaBGP 4.2 can send two waiting announcements in the wrong order. A change from all neighbors to one withdrew at all of them.

**Fix** A route that keeps its action is announced in place while its session is up. A withdrawal that must spare a neighbor names the others. At a start, an output with a new `neighbor` adopts the routes that the relay has.

**What did not work** The relay knew the sessions only once a second, so a reload just after one came up still withdrew all 10 routes. It now asks before each snapshot.

**Cost** If the attributes change and change back while ExaBGP sends a neighbor nothing, that neighbor can keep the middle ones.

**Test** `a_neighbor_that_keeps_its_route_through_new_rules_is_sent_no_withdrawal`.
