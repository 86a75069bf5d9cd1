# After a restore, withdrawn routes named other attacks

**Found by** a review of an earlier fix, by a model.

**How it showed** A restored ledger uses ids again, so `diversions --attack` listed routes of a lost attack.

**Cause** Only routes in force forgot their ids.

**Fix** Withdrawn routes forget them too, and are saved again.

**What did not work** Nothing else was tried.

**Cost** An attack that the backup holds finds its withdrawn routes by prefix and time alone.

**Test** `after_a_restore_no_withdrawn_route_names_an_id_that_may_be_used_again`.
