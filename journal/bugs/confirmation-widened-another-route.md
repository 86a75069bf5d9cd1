# Confirming a blackhole diverted a neighbour that no proposal had named

**Found by** an independent test of the clients, run by a model.

**How it showed** A host's /25 was diverted, beside one whose policy says `confirm`. Confirming the host's blackhole made that a /24.

**Cause** A confirmation [let every route of the attack widen](proposal-named-the-victim.md).

**Fix** It widens only what was proposed.

**What did not work** Nothing else was tried.

A test of this fix, run by a model, saw a confirmed /24 shrink to a /25 once enough routers saw the flood, since it was then no longer proposed. So a confirmation still widens any route whose policy counts routers, as a blackhole's does by default. Telling those apart needs the count at the time of the confirmation, which is not stored.

**Cost** None known.

**Test** `a_confirmation_widens_no_route_that_was_not_proposed`, `a_confirmed_route_stays_whole_when_enough_routers_see_its_flood`. What remains is `known_bug_a_confirmation_widens_a_route_whose_policy_counts_routers_though_it_had_enough`.
