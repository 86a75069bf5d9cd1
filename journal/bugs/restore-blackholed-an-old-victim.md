# Restoring a backup blackholed a victim of long ago

**Found by** an independent test of the clients, run by a model.

**How it showed** The backup had an open attack. The new ledger ended it at once, but its route stayed for a hold.

**Cause** Only a live verdict was tested for being old news.

**Fix** An attack that is first learned from a snapshot, with no size now, is given 3 s to end.

**What did not work** Nothing else was tried.

**Cost** A real flood waits those 3 s if the server that lists it has no figure for it yet.

**Test** `an_attack_that_a_backup_has_as_open_is_given_time_to_end`.
