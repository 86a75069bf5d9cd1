# A stalled ExaBGP got a backlog that passed the peer's limit

**Found by** an independent test of the clients, run by a model.

**How it showed** ExaBGP was paused for 2 s. Withdrawals read as done, new routes took their places, and the peer got 112 routes on a budget of 100 and dropped the session.

**Cause** After one missing acknowledgement the relay stopped waiting, since it cannot tell a stall from `api.ack` being off. ExaBGP sends a backlog in any order.

**Fix** Without an acknowledgement it asks for the summary of sessions, which ExaBGP always answers, and waits for that.

**Cost** With `api.ack` off, each line costs a summary too. An ExaBGP that has never answered that question is not waited for.

**Test** `a_withdrawal_is_not_done_while_exabgp_stalls`, with ExaBGP and BIRD.
