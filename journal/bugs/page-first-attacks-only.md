# The page listed only the first 20,000 open attacks

**Found by** a model that read the page's code.

**How it showed.** It was not seen in a run.

**Cause.** It did not follow `next`.

**Fix.** It reads every page, and keeps the old list, marked as such, unless all came.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`.
