# A change that a hub had held up undid a later one

**Found by** an independent test, run by a model.

**How it showed** A hub stalled just after it had read a removal. Its client, behind a proxy, gave up, and later added the row again at the other hub. The first hub resumed, and the row was gone.

**Cause** A zone dated each request by its own arrival, so whatever the hub sent was new.

**Fix** The hub tells the zone when its own client sent the request. The zone's rule, that a request changes no row which has changed since, then covers the time at the hub, for maintenance too. A write that evens out the zones is dated by the check that asked for it.

**What did not work** Having the hub notice its own stalls was dropped on paper. A slow link to one zone holds a change up just as long, and the test uses that. My first fix forgot that a hub's copy of the zone's time reads early by the way there. An independent test then had a hub 150 ms away refuse 17 of 24 changes that followed another.

**Cost** Two changes of one row that cross, and take over half a second, can both get `zones-missed`.

**Test** `a_change_that_its_hub_has_held_up_does_not_undo_a_later_one`.
