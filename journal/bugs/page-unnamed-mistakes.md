# The page did not name a mistake

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** An unknown region showed the whole wall, or "no server gives the list". A mistyped prefix gave "invalid IP address syntax at line 1 column 86".

**Cause.** Nothing checked the address, a refusal was taken for silence, and the parser's words were passed on.

**Fix.** The page says that there is no such region or view. The server quotes the prefix, and gives an example.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`, and `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.
