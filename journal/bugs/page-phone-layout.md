# A phone clipped tiles and times

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** On its side, with 40 regions, the tiles' words were clipped. Upright, the search's fields hid the time of day.

**Cause.** The phone's layout was chosen by width alone, and put two times in one row.

**Fix.** A low screen gets that layout too, and a time gets the room that it needs.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`.
