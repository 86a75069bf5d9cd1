# Rules that no session carried held up a diversion for 9 s

**Found by** an independent test of the controller, run by a model.

**How it showed** The BGP session lacked Flowspec. A diversion waited behind 90 rules. 0.4.0 was right.

**Cause** The fix that made `announced` true turned each such route into a failure, and each failure of a new route closes the output for 100 ms.

**Fix** That answer closes nothing. The output's pace still holds.

**What did not work** Nothing else was tried.

**Cost** With every session down, new routes are tried once each at the full pace.

**Test** `routes_that_no_session_carries_hold_up_no_other`.
