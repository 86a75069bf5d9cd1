# `history` left out a region that was renamed

**Found by** an independent test of the readers, run by a model.

**How it showed** It exited 0 without that region's verdicts.

**Cause** It took its regions from the statuses.

**Fix** `GET /v1/history` gives the last `seq` of every region that has one.

**What did not work** Listing such regions among the statuses would have put an unknown tile on every wall for good.

**Cost** One more path.

**Test** `a_region_that_is_removed_keeps_its_history_and_gets_a_last_line_from_watch`.
