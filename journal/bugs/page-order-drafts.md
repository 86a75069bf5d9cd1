# The page mixed up two orders

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** An order was cancelled while its server was paused, and another was submitted. The second was never sent, and the first one's answer read as its success.

**Cause.** All drafts shared one busy flag, one dialog to close, and a notice that named no prefix.

**Fix.** Each draft has its own state. A cancelled order goes to no further server, and a notice names it and says whether it was recorded.

**Cost.** None.

**Test.** `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD. It holds the first request in the browser, and does not pause a server.
