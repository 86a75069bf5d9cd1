# `ledger show` did not say that the configuration was lost

**Found by** an independent test, run by a model, as a lead.

**How it showed** The runbook then skips the copy from another disk, and `recover` lost the API's rows.

**Cause** It looked only at slots.

**Fix** It prints `HOLE` if the disk lacks the version that its history names. The runbook goes by that word.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_disk_that_has_lost_its_configuration_says_so`.
