# The page showed no routes while one was out

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** With the controller dead and a server restarted, that server's page read "In force (0)".

**Cause.** The page took the lack of any report for a report of nothing.

**Fix.** With no controller listed, the counts and the wall read *not known*. If a server lists no controller, or fewer than were listed before, the others are asked too. Routes and orders are read apart, so the routes still show without a quorum.

**Cost.** One more request a second. In a cluster with no controller, one more to each server.

**Test.** `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD, and `crates/page/tests/truth.test.js`.
