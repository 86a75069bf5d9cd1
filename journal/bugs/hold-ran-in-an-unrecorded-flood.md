# A hold-down ended in a flood that was not recorded yet

**Found by** an independent test, run by a model.

**How it showed** Behind lone vantages, two routes were withdrawn in outages.

**Cause** By reading: a flood that is owed to the ledger makes a calm region unknown, but one with another open attack read `attack`, and its holds ran.

**Fix** Such a region is `partly_watched`, by the same rule.

**Cost** Holds stand still while a campaign is recorded over 0.5 s late.

**Test** `an_attack_says_when_a_flood_from_an_outage_is_not_recorded_yet`. The first run was not repeated.
