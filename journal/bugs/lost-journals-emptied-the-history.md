# Members that all lost their journals went on with an empty history

**Found by** an independent test, run by a model.

**How it showed** They became ready, and served seq 0 in place of 3 under the same identity.

**Cause** Without a journal the store gave no slot after its checkpoint. If that was the founding one, the members could not be told from those of a first start.

**Fix** The store gives the stored slots too. They show that there is a history, so the members wait for `ledger recover`, which keeps them.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `members_that_all_lose_their_journals_wait_for_an_operator_too`.
