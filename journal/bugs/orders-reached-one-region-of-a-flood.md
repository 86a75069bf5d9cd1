# `dismiss` and `confirm` reached only a part of a flood

**Found by** an independent tester. An ended false alarm in two regions was dismissed in one, and stayed in its customer's report. `confirm` took a dismissal back in one zone, and left the other's attack with no route. Confirming a flood's second attack approved nothing, so its route went in mid-flood.

**Cause.** `dismiss` looked only among open attacks, the page had a search of its own, and `confirm` had none. The list of routes also hid a proposal while the same route was in force for another attack, so `confirm` saw nothing to approve.

**Fix.** `GET /v1/attacks/ID/flood` finds the attacks, with one function for servers and hubs. Both commands and both buttons give their order for each. The list for one attack hides no proposal. A confirmation also takes back the dismissal of an attack that has ended.

**Tests.** The one in `crates/server/src/api/flood.rs`, `an_attack_lists_its_proposal_though_that_route_is_in_force_for_another`, and `a_flood_is_dismissed_and_confirmed_in_every_zone` in `tests/zones/expected.rs`.
