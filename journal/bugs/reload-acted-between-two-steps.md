# A reload left a diversion where a blackhole had been held

**Found by** the reference model of the planner, at seeds 12411 and 14551.

**How it showed** New rules forbade a held blackhole of a /24. A part of it was then diverted for the rest of the hold.

**Cause** A reload decides the victims one by one. At ExaBGP, a route changed its action as soon as its best want changed. So when the blackhole's want went, another victim's want from the old rules took its place, and a hold then kept that.

**Fix** An action is replaced only when places are given out, after the whole input.

**What did not work** Two earlier tries looked for the cause in how a route is narrowed.

**Cost** None known.

**Test** `it_does_at_the_rare_seeds_that_have_found_faults`.
