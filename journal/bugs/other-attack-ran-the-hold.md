# Another attack let a hold run through an outage

**Found by** an independent test, run by a model.

**How it showed** A route was withdrawn in mid-flood while its victim's routers were unheard.

**Cause** Holds ran under any status but `unknown`, and one seen attack makes a region read `attack`.

**Fix** Such a status says `partly_watched` unless each cell hears a quorum. Holds stand still then, and unconfirmed floods do not end.

**What did not work** Nothing else was tried.

**Cost** One optional field in a status.

**Test** `a_hold_stands_still_while_only_another_attack_makes_its_region_known`, `an_attack_says_when_another_flood_would_not_be_seen`.
