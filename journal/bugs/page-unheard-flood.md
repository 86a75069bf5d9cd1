# A flood read as stopped when its collector died

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** Its size read "not seen", and its chart drew 0.

**Cause.** A size is zero whenever no judge sees the flood, whether or not its routers are heard.

**Fix.** The page and the chart believe a zero only while none of the attack's entrances is silent, late or abstaining. Otherwise the page shows *?*, and the chart a gap.

**Cost.** "Not seen" comes a second or so later.

**Test.** `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.
