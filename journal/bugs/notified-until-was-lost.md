# Floods went untold after an upgrade, or a folder that was lost just after a start

**Found by** an independent test, run by a model.

**How it showed** No message came for floods of the downtime.

**Cause** A first report replaced the last run's `notified_until_ms` with nothing, or with the present before the history was read. It also ran on while a zone was cut off. 0.6.0 reports none.

**Fix** It moves only while every region is read up to its head. For a run of 0.6.0, the time of its last report stands in.

**Cost** The floods of the last minute before an upgrade are told again.

**Test** `a_first_report_says_how_far_the_last_run_had_come_even_if_that_did_not`. No test has the zone that is cut off.
