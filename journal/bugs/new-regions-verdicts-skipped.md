# The verdicts of a region that was added meanwhile were skipped

**Found by** an independent test of the controller, run by a model.

**How it showed** Only the latest reached the webhook.

**Cause** Each region with no mark was taken for a first start.

**Fix** The regions of the first start are marked as such. Any other is read from its first verdict.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_region_that_is_added_after_the_first_start_is_reported_whole`.
