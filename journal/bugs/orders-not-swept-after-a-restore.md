# After a restore, missed orders were not swept

**Found by** reading the code, in an independent test of the clients, run by a model.

**How it showed** In the plan's tests only. The number of the last order that was read stayed that of the old ledger, so a later start would pass over orders with lower ones.

**Cause** That number only rose.

**Fix** A restore forgets it.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `after_a_restore_the_orders_are_counted_afresh`.
