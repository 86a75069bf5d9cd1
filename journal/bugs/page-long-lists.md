# A long list made the wall read unknown

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** With 1,200 rows shown, the page froze for a second at a time, and leases ran out.

**Cause.** Every row was built again four times a second.

**Fix.** The open attacks and the search show 100 rows at a time. The mitigation view is drawn only when an answer comes. The freezes were not measured again; the finder had 100 rows under 1% unknown.

**Cost.** The browser's own search finds only the rows that are shown.

**Test.** `crates/page/tests/scripted.test.js` and `crates/page/tests/truth.test.js` count the rows.
