# A flood that was recorded after its end never paged

**Found by.** An independent test, run by a model.

**How it showed.** PagerDuty got only resolves, which it drops.

**Cause.** Such a flood had only an `ended`.

**Fix.** It has a `began` too, which also serves templates that render nothing else.

**Cost.** One more message for such a flood.

**Test.** `a_flood_that_is_over_before_its_first_message_still_has_a_beginning`.
