# The page did not say what a confirmation would do

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** The dialog for a proposed blackhole did not name it. With one victim in two regions, "1 proposal to confirm" stayed after the blackhole was out.

**Cause.** The dialog had one text for every proposal, and the second region's proposal stood though it asked for nothing new.

**Fix.** The dialog names each action and prefix. The page leaves out a proposed route that its controller has in force already.

**Cost.** `floodwatch diversions` still lists the second proposal.

**Test.** `crates/page/tests/truth.test.js`.
