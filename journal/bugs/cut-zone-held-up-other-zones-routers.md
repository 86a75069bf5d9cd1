# A cut-off zone failed every change of routers, and an old roster made halves of refused ones

**Found by** two independent tests, each run by a model.

**How it showed** With one zone cut off, a change of another's routers got `zones-missed`. With one hub cut off, a move that the new zone refused had taken the router from the old one, and a new region could be put into two zones.

**Cause** [The last fix](hub-went-by-an-old-roster.md) sent each removal to every zone. A hub also made the parts of the zones in reach, whatever the missed one would say.

**Fix** A hub with an old copy asks the other hubs for their version of that zone. Unless one has a later one, it goes by its copy, sends the zone only what concerns it, and names it in `missed`. A router leaves its zone only if its new one has checked the row. A new region needs a fresh copy of every other zone, since its history cannot be undone. A command prints the earlier hub's error beside a refusal.

**What did not work** Taking the other hubs' word for a new region too. An independent test added one at the cut-off zone's own servers, and the hubs made it again elsewhere. On paper, going by the copy alone, which brings the last bug back. And refusing whenever a hub is silent: a cut-off continent takes its hub with it.

**Cost** In a cut, a change of routers takes a round trip between hubs. Two sides that cannot reach each other can each add a router of one number. The next change of that router at a hub that reaches both leaves one.

**Test** `a_zone_that_is_cut_off_holds_up_no_change_of_anothers_routers` and `a_hub_with_an_old_roster_makes_no_part_of_what_a_zone_would_refuse`.
