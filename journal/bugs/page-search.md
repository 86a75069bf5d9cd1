# The search showed old peaks and missed its last minute

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** An attack that was found while open fell back to its first peak when it ended, with no length. From 15:02 to 15:02 found nothing, and a link's time with a `Z` left its field blank.

**Cause.** The row fell back on the copy from the search. *To* meant the minute's first millisecond, and the field takes no zone.

**Fix.** An attack that leaves the open list is fetched again. *To* takes in its whole minute. A link's time is parsed once, for both the field and the request.

**Cost.** One request for each such attack on the screen.

**Test.** `crates/page/tests/truth.test.js`.
