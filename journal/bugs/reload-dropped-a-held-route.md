# A reload dropped a held route that it should have narrowed

**Found by** reading the code, in an independent test of the clients, run by a model.

**How it showed** In the plan's tests only. Adding one host to `never` withdrew a held /24, and announced nothing for its victim.

**Cause** A hold keeps only what is in force, and the narrower route never was.

**Fix** When new rules or a new prefix list take a diversion away, a hold keeps the routes that it wants inside that.

**What did not work** The reference model first allowed the narrower route only where the wider had been a diversion. At seed 12411 a reload turned a blackhole into a diversion for an open attack, and a held one then kept a part of that. No new address came under a route, so I widened the model's rule.

**Cost** Rules that would widen a held route [needed another fix](reload-withdrew-a-held-route.md).

**Test** `new_rules_narrow_a_held_diversion_and_put_nothing_else_in_force`.
