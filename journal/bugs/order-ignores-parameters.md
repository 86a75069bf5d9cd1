# `?dry_run=true` on an order acted for real

**Found by** an independent test of access and limits, run by a model.

**How it showed** The order stood, with 200.

**Cause** Only some reads refused parameters that they do not take.

**Fix** Every path that takes none refuses any.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `bad_requests_get_a_reason`.
