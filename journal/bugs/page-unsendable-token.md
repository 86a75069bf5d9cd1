# A token with curly quotes hung the page

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** After Enter and Escape, it read "Connecting…" for good, even after a reload.

**Cause.** Closing the dialog stored the field without its check. No header can carry such text, so no request left, and no server could refuse it.

**Fix.** Only a submitted token is stored, and a stored one is checked too.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`.
