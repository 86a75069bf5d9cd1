# A controller that started diverted a released unconfirmed flood

**Found by** an independent test of the controller, run by a model.

**How it showed** One controller listed the flood as released, while a second that had been down diverted it.

**Cause** Such a flood has no date, and was dated by its first sight.

**Fix** It is dated by the last status that this controller saw without it. After a start that is before any order.

**What did not work** Nothing else was tried.

**Cost** A flood that began after a release, while this controller was down, counts as released until that order ends.

**Test** `a_release_covers_an_unconfirmed_flood_that_may_be_older`.
