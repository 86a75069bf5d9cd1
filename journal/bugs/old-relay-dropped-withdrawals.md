# A relay from before the upgrade dropped withdrawals, and said they were done

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** After an upgrade in mid-attack, a reload with an empty `allow` left a blackhole in the router, and `diversions` listed nothing.

**Cause** A withdrawal that [gives way to other controllers](one-controller-withdrew-anothers-route.md) named epoch 0. Relays of 0.3 and 0.4 drop one that is older than its announcement.

**Fix** It names its true epoch, with a leading zero. An old relay reads that as the same number.

**What did not work** A new word would make an old relay hang up.

**Cost** With an old relay such a withdrawal does not give way, as before the upgrade.

**Test** `a_withdrawal_that_yields_does_so_to_any_epoch_and_names_its_own_to_an_older_relay`.
