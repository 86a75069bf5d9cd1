# A restart in an outage ended a hold

**Found by** an independent test, run by a model.

**How it showed** The new speaker's table lacked a held route.

**Cause** A start measured holds by the wall clock, in case its folder was an old copy.

**Fix** A route that the last report has at a BGP peer is granted again if the rest of its saved hold has not passed since that report. While its region is unknown it is granted too, unless it is a blackhole.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_hold_that_has_stood_still_outlasts_a_restart_with_the_speaker`.
