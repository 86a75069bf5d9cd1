# A withdrawal overtook a slow `sync`

**Found by** an independent test, run by a model.

**How it showed** The `sync` brought a replaced blackhole back.

**Cause** Withdrawals were held back by their urgency, and one that makes room or is retried has another.

**Fix** Any withdrawal waits for the `sync`.

**What did not work** Nothing else was tried.

**Cost** New routes that are queued behind it wait too, for `timeout_s` at most.

**Test** `no_withdrawal_overtakes_a_sync`.
