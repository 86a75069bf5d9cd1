# A restart undid the release of an unconfirmed flood

**Found by** an independent tester. After all servers had restarted, a released flood that had never paused was diverted again.

**Cause.** A server that has just started reads clear before a tracker next repeats its unconfirmed floods. The controller ended the flood at that status, and dated its return after the release.

**Fix.** A flood that is listed again within a sighting's life, 2.25 s of watched time, keeps its date. Holding back `clear` for that long would have cured it too, at the price of 2.25 s of unknown after every start.

**Test.** `a_released_unconfirmed_flood_is_a_new_one_only_after_an_absence_that_no_restart_explains`.
