# Doubt left a victim with neither a rule nor a route

**Found by** an independent tester, before the release.

**How it showed.** With one liar and `max_routes = 2`, four of six victims had nothing against their floods.

**Cause.** [Doubt](../doubt-diverts.md) withheld a rule if any output took diversions, whether or not this victim's found a place.

**Fix.** Once an attack's rules have fallen short and no budget has a place for its diversion, f routers are overruled as under any other policy. That lasts for the attack and is saved, since the rule ends the request for a diversion, and the two would otherwise take turns. The victim is unprotected for the 3 s of the shortfall and two reads, and a real service by f routers is then dropped. A diversion that has its place but cannot be delivered still counts as made.

**Test.** `a_liars_veto_is_overruled_for_good_only_where_the_diversion_finds_no_place`.
