# A paused server answered a scrape with its old clear

**Found by** an independent test of the readers, run by a model.

**How it showed** In about one pause of ten, `region_status` said clear beside an alarm.

**Cause** An answer from the main loop was taken to mean that the last feed was current. The loop answers before it publishes.

**Fix** The loop answers with the time and its readiness, and each status counts only within its lease.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_clear_from_before_a_pause_is_scraped_as_unknown`. It needs the new signature, so the failure was seen only with the find's script.
