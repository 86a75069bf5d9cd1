# New rules withdrew a route that an earlier, larger attack still earned

**Found by** the reference model, once a review by a model had shown that it excused this.

**How it showed** A large attack and two small ones followed each other within a hold. A reload that raised `from_bps` withdrew the route, though the large attack passed it.

**Cause** Of the earlier attacks that kept the same route, only the newest was remembered.

**Fix** An earlier attack that keeps a route is remembered unless a newer one is as large, as widely seen and as confirmed. The model now requires that, and requires the narrower route after a reload, which it had only allowed.

**What did not work** The model still lets a hold take over a route that it had earned and lost, if somebody else has put that in force since. Ending that needs the state to say who has asked for each route, and was not tried.
Seed 1787 then showed that a diversion beneath an ordered blackhole was not narrowed. The plan now narrows what it had before the reload. I had expected that to mend seed 12411 too, and it did not.

**Cost** A claim holds up to 64 such attacks.

**Test** `new_rules_judge_a_larger_attack_that_smaller_ones_have_followed`. The [takeover](hold-took-over-an-order.md) and [seed 12411](reload-acted-between-two-steps.md) were fixed later.
