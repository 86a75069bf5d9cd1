# A fixed rule dropped a service that enters by routers which export no ports

**Found by** reading the code, before the release.

**How it showed.** Samples without ports counted neither for nor against a fixed rule, so a service that only such routers carry was never spared.

**Cause.** Counting them had withheld the rule for any host with ordinary UDP, so they were all left out.

**Fix.** They are left out only as far as the other routers explain them: packets of the rule's protocol and lengths must be at least a third as common where ports are exported. Where [doubt diverts](../doubt-diverts.md), they always count. The same goes there for a SYN inside a cached connection's record, which may have been bare.

**Test.** `a_service_that_enters_only_by_routers_that_export_no_ports_withholds_a_fixed_rule` and `a_syn_inside_a_connections_record_may_be_bare_unless_lone_syns_show_the_clients_lengths`.
