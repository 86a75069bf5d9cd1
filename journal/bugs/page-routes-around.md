# The page missed a route around a victim

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** A small flood in a /24 that was diverted for a large one read "none". An unconfirmed victim that a person had diverted read "so nothing is diverted".

**Cause.** The wall matched a policy's routes by attack alone, and the panel's sentence was fixed text.

**Fix.** Every route in force counts for each flood in its prefix, confirmed or not.

**Cost.** None.

**Test.** `crates/page/tests/truth.test.js`.
