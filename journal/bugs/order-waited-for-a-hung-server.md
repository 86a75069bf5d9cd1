# Every order waited 10 s for a server that hung

**Found by** an independent test of the clients, run by a model.

**How it showed.** With the first server of three paused, `release --all` took 10.1 s. So did `maintenance` and `apply`, and `backup` took 30 s.

**Cause.** Requests with effects go to one server at a time, and began with the file's first.

**Fix.** They begin with a server that has answered `/healthz`, which all are asked for in a race.

**What did not work.** Racing the order itself is safe by its key, but would not have helped the other commands.

**Cost.** One more round trip, and 200 ms for each server that hangs.

**Test.** `an_order_does_not_wait_for_a_server_that_hangs`, in `tests/server/orders.rs`.
