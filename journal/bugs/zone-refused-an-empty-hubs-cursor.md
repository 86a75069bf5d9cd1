# A zone refused the cursor of a hub that had no copy of it

**Found by** an independent test, run by a model.

**How it showed** 409, as for another ledger, though a hub's cursor is valid in every zone.

**Cause** Such a cursor has no part for the zone, only the epoch since which the reader follows it. Only hubs read that.

**Fix** A server reads its log from the start, and sends the verdicts from that epoch on.

**What did not work** Nothing else was tried.

**Cost** That stream reads the whole log once. Such a cursor of another deployment is no longer refused, though the statuses name the ledger.

**Test** `a_zone_takes_the_cursor_of_a_hub_that_had_no_copy_of_it`.
