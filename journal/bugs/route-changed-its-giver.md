# A route's history changed its name

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** A policy diverted a /24. When Bob ordered the same, the line for the first announcement read "bob".

**Cause.** `by` was that of the strongest want now, and was shown beside the time of the first sending.

**Fix.** A route keeps the `by` with which it was sent, until its action changes.

**Cost.** A policy's route that only a later order keeps still reads "policy". The order is listed with its giver.

**Test.** `a_route_stays_under_the_name_of_who_had_it_sent` in the controller, and `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.
