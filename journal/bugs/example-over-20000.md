# The example lacked the oldest of over 20,000 open attacks

**Found by** an independent test of the readers, run by a model.

**How it showed** It held 20,000 of 22,400.

**Cause** Neither it nor step 1 of the manual followed `next`.

**Fix** Both do.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** Only the find's script, which needs 22,400 attacks.
