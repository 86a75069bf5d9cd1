# Later maintenance hid a taped flood

**Found by** an independent test, run by a model.

**How it showed** A flood was lost if its routers went into maintenance after it, but before its tape was played.

**Cause** The playback took the judge's present maintenance for that of the tape's time.

**Fix** The server tells the tracker when the ledger took each router out, and the playback takes it out at that time. The deck also waits for the tapes of such routers. At first the tracker noted that time itself, so one that started during the maintenance still lost the flood.

**What did not work** Playing tapes with no maintenance was rejected by reading: the fold admits a run that has enough other witnesses, however quiet those are.

**Cost** If the only sender of a router in maintenance is down, playbacks wait 10 s and tapes are kept, as for any sender that is down.

**Test** `later_maintenance_hides_no_taped_flood_from_a_judge_that_has_restarted`, `maintenance_that_begins_after_a_taped_flood_does_not_hide_it` and `a_tape_of_routers_that_were_in_maintenance_is_no_attack`.
