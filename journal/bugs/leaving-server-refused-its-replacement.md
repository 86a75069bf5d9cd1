# A zone's first server could not be replaced through the hubs

**Found by** an independent test, run by a model.

**How it showed** Each `apply` said that the new server was not running, though it was.

**Cause** The hub asked the server that was to leave. The newcomer's file no longer lists that one, so it refused it, and the answer of 409 kept the hub from asking another.

**Fix** A server that is to leave answers 503 at once, if the revision adds a server and keeps another member.

**What did not work** I first had it answer 503 only after its try had failed. That took 15 s, so the next server refused the hub's request as too late.

**Cost** None.

**Test** `the_server_that_the_hubs_ask_first_is_replaced_through_them`.
