# Figures looked live after the servers had stopped

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** With all servers paused, an attack's size and the servers' chips looked live for 4.7 s, and the entrances' figures throughout.

**Cause.** Each waited for its own request to fail at every server in turn, and the entrances for nothing.

**Fix.** Nothing is live once no server has said anything for a lease.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`.
