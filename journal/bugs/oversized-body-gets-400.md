# An oversized report or `cluster.toml` got 400

**Found by** an independent test of access and limits, run by a model.

**How it showed** One byte over the limit got 400, where the manual says 413.

**Cause** Both handlers turned every error of reading into 400.

**Fix** They share `large_body`, which tells the two apart.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `bad_requests_get_a_reason`.
