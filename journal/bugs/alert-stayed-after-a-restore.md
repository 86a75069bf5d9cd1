# An alert outlived the ledger that had raised it

**Found by** an independent test of the clients, run by a model.

**How it showed** After a restore, a region of cached flows had no verdict, and its alert fired on.

**Cause** Only a verdict could end an alert.

**Fix** After a restore, the alert is ended once a server confirms that the region has no verdict.

**What did not work** Nothing else was tried.

**Cost** A controller that is restarted between the two does not know of the alert.

**Test** `an_alert_ends_though_the_restored_ledger_has_no_verdict_of_its_region`.
