# A recovery dropped the verdicts that an output was owed

**Found by** an independent test of the clients, run by a model.

**How it showed** A webhook that was failing during `ledger recover` got 1, 2, 3 and 7 of seven verdicts.

**Cause** With a new ledger each output started again from the latest verdict.

**Fix** It starts from the first that it was owed, if that is earlier.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `verdicts_that_were_owed_before_a_recovery_are_still_delivered`.
