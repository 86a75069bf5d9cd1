# A blackhole that replaced a diversion was misdated, and then not listed

**Found by** an independent test of the clients, run by a model.

**How it showed** At ExaBGP it showed the diversion's start, and after its end `diversions --attack` had no trace of it.

**Cause** An action was replaced in place, and only a withdrawal made a past row.

**Fix** A replacement lists the old action as withdrawn, and dates the new one.

**Cost** The row is dated when the controller decides, a moment before ExaBGP has it.

**Test** `an_action_that_bgp_replaces_is_listed_as_withdrawn_with_its_own_times`.
