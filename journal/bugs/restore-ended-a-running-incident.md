# A restore ended the incident of a running flood

**Found by.** An independent test, run by a model.

**How it showed.** People were told `ended`, and 2 s later `began`.

**Cause.** The new ledger gave the flood another id, and incidents went by id.

**Fix.** An incident goes with its region and victim, and keeps its name. A restored region is read only once it is watched again.

**Cost.** None.

**Test.** `a_flood_that_a_restored_ledger_gives_another_id_stays_one_incident`.
