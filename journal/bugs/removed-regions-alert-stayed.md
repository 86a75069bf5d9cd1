# A removed region's alert fired for a week

**Found by** an independent test of the controller, run by a model.

**How it showed** A region was renamed in a flood, and no output learned of the attack's end.

**Cause** Outputs learned of verdicts only from the feed and the statuses, and neither tells of a region that is not listed.

**Fix** The controller reads such a region's history, at gaps that double from 1 s to 10 minutes.

**What did not work** Nothing else was tried.

**Cost** One request each 10 minutes for each region that was ever removed.

**Test** `the_last_verdict_of_a_removed_region_is_reported`.
