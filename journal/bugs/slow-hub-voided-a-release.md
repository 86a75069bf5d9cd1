# A cut-off hub with a slow clock made a release free nothing

**Found by** an independent test, run by a model.

**How it showed** The hub reached no zone, and its clock was 30 s slow. `release` went on to the other hub with the first one's `resend_key`, and so ranked below the blackholes that it was meant to end.

**Cause** A hub that heard no zone dated orders by its own clock.

**Fix** It goes by the zones' time as it last read it, or as another hub tells it. If it has reached neither since its start, it sends nothing, and answers 503 with no `resend_key`.

**What did not work** On paper, no date whenever no zone was reached. A blackhole that is sent again would then overtake its release, also at a hub that knows the time.

**Cost** An order whose first try met such a newly started hub counts from its second.

**Test** `a_hub_that_has_heard_no_zones_time_dates_no_order`.
