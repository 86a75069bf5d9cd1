# A restore joined an old flood to a later one

**Found by** an independent test, run by a model.

**How it showed** An attack that was open in the backup lasted through the calm, and through the next flood on its victim.

**Cause** The collector remembered recorded ends only in memory, and had restarted.

**Fix** Its file keeps those runs and the ledger's identity, so a new ledger is told of them. If the collector's disk is lost too, floods within ten minutes are still joined.

**What did not work** Nothing else was tried.

**Cost** The file holds up to 4,096 more runs.

**Test** `a_restored_ledger_is_told_of_the_ends_from_before_a_restart`.
