# A zone's first server could not be replaced through the hubs

**Found by** an independent test, run by a model.

**How it showed** Each `apply` said that the new server was not running, though it was.

**Cause** The hub asked the server that was to leave. The newcomer's file no longer lists that one, so it refused it, and the answer of 409 kept the hub from asking another.

**Fix** A server that is to leave answers 503 if it cannot hand the revision out.

**What did not work** Refusing at once was weighed. A leaving server can hand out a revision that has no newcomer, and may be the only one that a client knows.

**Cost** That `apply` takes 15 s.

**Test** `the_server_that_the_hubs_ask_first_is_replaced_through_them`.
