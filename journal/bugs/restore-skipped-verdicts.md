# Outputs missed a restored ledger's first verdicts

**Found by.** An independent test, run by a model.

**How it showed.** A webhook never heard of the floods of the outage.

**Cause.** After a restore, an output went on from the latest verdict.

**Fix.** It looks for where the ledgers part, by epoch, among the last 20,000 verdicts that it had. A first try took the epoch from the newest verdict known, and failed in one run of two: the new ledger's statuses can come before the restore is noticed.

**Cost.** Up to 20 pages of history for each region, once.

**Test.** `a_restored_ledgers_verdicts_from_before_the_controller_met_it_are_delivered`.
