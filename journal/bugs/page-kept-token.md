# One operator's order went under another's name

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** After Alice had given an order with her token, the tab gave every order as Alice.

**Cause.** The page kept the last token that worked, and hid the field.

**Fix.** It asks each time, and empties the field when the dialog closes.

**Cost.** An operator who has not opened the page with their own token types it for each order.

**Test.** `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.
