# One full disk stopped every `apply`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** With the first listed server's disk full, not even a revocation could be applied.

**Cause** That server answered its own failure to hold the file with 409, so the command asked no other.

**Fix** A failure of its own disk is 503.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_revision_is_applied_beside_a_full_disk`.
