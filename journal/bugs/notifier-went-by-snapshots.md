# The notifier missed floods, and ended running ones

**Found by.** An independent test, run by a model.

**How it showed.** A flood that passed while the controller was cut off was never told. A reload at a hub that was cut off from the flood's zone sent `ended`.

**Cause.** The notifier compared lists of open attacks. A list lacks what has passed, and a stale one lacks what has begun.

**Fix.** It follows each region's history from a saved place: see [the decision](../notifier-follows-the-history.md).

**Cost.** The file `notifications` has version 2, and holds the open attacks, at about 200 bytes each.

**Test.** `a_flood_that_passes_while_the_controller_is_away_is_told`.
