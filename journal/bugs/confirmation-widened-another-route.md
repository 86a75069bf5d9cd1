# Confirming a blackhole diverted a neighbour that no proposal had named

**Found by** an independent test of the clients, run by a model.

**How it showed** A host's /25 was diverted, beside one whose policy says `confirm`. Confirming the host's blackhole made that a /24.

**Cause** A confirmation [let every route of the attack widen](proposal-named-the-victim.md).

**Fix** It widens only what was proposed.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_confirmation_widens_no_route_that_was_not_proposed`.
