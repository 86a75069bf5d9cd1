# A verdict came before its divert

**Found by** an independent test of the controller, run by a model.

**How it showed** After a cut of 3 s, the webhook got the verdict first.

**Cause** The open attacks waited for fresh orders, while the outputs read the history at once.

**Fix** The history is not read for them while the plan is behind, for 3 s at most.

**What did not work** Nothing else was tried.

**Cost** Verdicts after an outage come up to 3 s later.

**Test** `after_an_outage_a_route_still_comes_before_its_verdict`.
