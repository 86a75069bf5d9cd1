# Emptying `allow` withdrew nothing after a restart with no quorum

**Found by** an independent test, run by a model.

**How it showed** The router kept both routes by graceful restart until `repeat_s` had passed.

**Cause** A fresh speaker got no table until the ledger was read, and it opens no session without one.

**Fix** It gets the empty table at once if the rules forbid all its routes. Rules that forbid only some still wait.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `with_no_cluster_a_fresh_speaker_is_told_at_once_that_nothing_is_allowed`.
