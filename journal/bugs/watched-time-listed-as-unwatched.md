# Time that a twin had watched was listed as unwatched

**Found by.** An independent test, run by a model.

**How it showed.** After one collector of a pair restarted, a search listed a gap, though the other had heard everything.

**Cause.** An idle owner tells what it has watched once a minute, and a restarted one at once. The hole between the two was listed without the twin's word.

**Fix.** Receipts ask idle owners for heartbeats while a gap is under a minute old, and a gap is listed once they have had 5 s to answer.

**What failed.** Waiting for each twin's next idle heartbeat worked, but hid a true gap for a minute if that twin was dead.

**Cost.** A true gap is listed 5 s after its end, and costs a minute of heartbeats.

**Test.** `crates/node/tests/node/folding.rs`: `a_twins_restart_leaves_no_unwatched_time_while_the_other_watches`.

`record.test.js` shows it in a browser, on a real deployment.
