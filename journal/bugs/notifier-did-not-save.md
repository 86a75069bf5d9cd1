# The notifier did not save all that it knew

**Found by.** An independent test, run by a model.

**How it showed.** A restart forgot the floods that had joined a campaign. After a full disk, it left an incident open at PagerDuty.

**Cause.** Only a message caused a save, and a failed save was neither repeated nor shown.

**Fix.** Every change of a flood causes one. A failed save is tried again, and is the notifiers' error meanwhile.

**Cost.** More writes in a campaign. Encoding takes at most a tenth of the notifier's thread.

**Test.** `a_save_that_fails_is_tried_again`, and the restart in `a_flood_that_is_over_before_its_first_message_still_has_a_beginning`.
