# A hub dropped a router's removal, or put a router in two zones

**Found by** an independent test, run by a model.

**How it showed** A hub that had not yet copied an added router confirmed its removal, and sent that nowhere. A move left the router in both zones.

**Cause** The hub shared out a change by the rosters that it had last fetched.

**Fix** A router is removed in every zone but that of its row, so a zone out of reach gives `zones-missed`. A hub also reads the rosters afresh before a change, maintenance or relearning, and says that there is no such router or cell only if all are fresh.

**What did not work** On paper, the fresh read alone: another hub can add the router just after it.

**Cost** A change of routers gets `zones-missed` while any zone is cut off from both hubs, though it is in force in its own. Each of these requests takes one more round trip.

**Test** `a_hub_with_an_old_roster_drops_no_removal_and_lists_no_removed_prefix`.
