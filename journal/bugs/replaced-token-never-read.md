# A replaced token was never read

**Found by** an independent test of the clients, run by a model.

**How it showed** On a cluster with no read token the controller went on diverting, but was listed as down, with no routes.

**Cause** Only a refused read made it look at its file.

**Fix** A refused report does too.

**What did not work** Nothing else was tried.

**Cost** It does not exit if the file has no better token, since it can still mitigate.

**Test** `reports_take_up_a_replaced_token_where_reading_needs_none`.
