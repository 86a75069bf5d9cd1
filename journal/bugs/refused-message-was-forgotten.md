# A message was forgotten if PagerDuty refused the key

**Found by.** An independent test, run by a model.

**How it showed.** The key was mended in mid-flood, nobody was paged, and the error was gone.

**Cause.** Every 400 was final.

**Fix.** An answer about the key or the channel is tried again. Any other refusal is kept and shown, and gets one more try after a reload.

**Cost.** None.

**Test.** `a_wrong_key_and_a_failure_inside_a_200_are_tried_again` and `a_refused_message_holds_up_no_other_stays_in_sight_and_leaves_no_incident_open`.
