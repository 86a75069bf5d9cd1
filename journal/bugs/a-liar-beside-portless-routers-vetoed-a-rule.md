# A liar beside routers that export no ports vetoed a rule

**Found by** an independent tester, before the release.

**How it showed.** Two of four routers exported no ports, and the victim had QUIC at all four. One router added made-up TCP to the victim's calm. The rule for an NTP flood was withheld, and none of the flood was filtered.

**Cause.** The test for [a service that enters only by such routers](a-fixed-rule-dropped-a-portless-service.md) compared two shares of the calm, and trimmed neither. The liar made long UDP seem rare where ports are exported.

**Fix.** Each share leaves out the f routers of each group that speak most for such a service, but one router that exports ports always counts.

That alone was not enough. More than f routers with ports also had to show such packets, so a liar that was one of two could still veto the rule by showing none. Among 2f such routers or fewer, one is now enough.

**Cost.** Among so few, a liar that makes up such packets can have the service dropped. The samples cannot tell that from the veto, which would leave the whole flood to pass. Where [doubt diverts](../doubt-diverts.md), it is spared.

**Still open.** In that network, `otherwise = "blackhole"` acts beside the rules, with or without the liar, as it did before this bug. That has not been traced.

**Test.** `a_liar_that_swells_its_calm_makes_no_service_of_ordinary_packets_without_ports` and `a_liar_that_leaves_ordinary_packets_or_their_ports_out_of_its_calm_makes_no_service_of_the_others`. The opposite case is `a_service_that_enters_only_by_routers_that_export_no_ports_withholds_a_fixed_rule`.
