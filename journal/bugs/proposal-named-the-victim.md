# A proposal named one host, and confirming it blackholed a /22

**Found by** an independent test of the clients, run by a model.

**How it showed.** With `blackhole.length_v4 = 22`, `diversions` and the Confirm dialog said "blackhole 203.0.113.7/32". With default lengths, a proposed diversion named the host and diverted its /24.

**Cause.** What reaches no output had no prefix of its own, and was listed under the victim's.

**Fix.** A proposal carries the prefix of its route. That is worked out as if it were confirmed, because a confirmation also lets a route widen over neighbours whose policies ask for one.

**What did not work.** The first fix widened only the steps that their policy doubts. A second test found a /23 that was in doubt by its width alone, and became a /22.

**Cost.** An attack can have several proposals, one for each route.

**Test.** `a_proposal_names_the_route_that_confirming_it_sends`, in `crates/controller/src/plan/tests/policies.rs`.
