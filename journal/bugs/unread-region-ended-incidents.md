# Incidents were ended in a region that had not been read

**Found by** two independent tests, each run by a model.

**How it showed** A controller that started with an empty folder while a zone was cut off sent `ended` for that zone's open attacks. So did 3 of 6 upgrades from 0.6.0, with no fault.

**Cause** In both cases the notifier has incidents, but no record of the open attacks. Once any region had been read, an attack that was not in the record passed for one that was over.

**Fix** An incident stays open while its region is listed and has not been read. A campaign waits for every region, since its members are not saved.

**What did not work** My first fix covered only the incidents from the last report, and so missed the upgrade. My second made every campaign wait for every region after any restart, which an independent test found.

**Cost** After such a start, a campaign's `ended` waits until every zone has been heard or removed.

**Test** `a_lost_runs_incident_stays_open_until_its_regions_have_been_read`, `a_state_with_no_record_keeps_its_incidents_until_their_regions_have_been_read`.
