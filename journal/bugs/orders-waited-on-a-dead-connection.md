# After a cut, the controller acted during a pause

**Found by** an independent test of the clients, run by a model.

**How it showed** A silent cut of 2.5 s left its connections dead. `release --all` was given meanwhile, and a victim was blackholed for 1.9 s.

**Cause** The one read of the orders waited 8 s for its answer. The streams were back sooner, and attacks wait only 1 s for the orders.

**Fix** When a stream is heard again and the orders are stale, a new read races the old.

**What did not work** I weighed a shorter limit for that read. A dead first name server or a slow link would then never let one finish. The new read first replaced the old. A test of that fix, run by a model, had a link deliver every 1.2 s, and orders took up to 13 s. Only its script shows that.

**Cost** None known.

**Test** `a_pause_that_was_ordered_while_its_requests_hung_holds_when_the_streams_are_back`.
