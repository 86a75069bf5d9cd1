# A server with no quorum listed old orders

**Found by** an independent test of the readers, run by a model.

**How it showed** `diversions` showed a released blackhole as standing, and exited 0.

**Cause** That path read the orders with no quorum.

**Fix** It answers 503. Routes matter most in an outage, so `?orders=false` gives them alone. The command prints those, and exits 2.

**What did not work** Nothing else was tried.

**Cost** A round of messages for each request. A program that reads `/v1/diversions` in an outage needs the parameter.

**Test** `a_history_is_paged_whole_or_refused`.
