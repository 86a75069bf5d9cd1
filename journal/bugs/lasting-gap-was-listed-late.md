# A time that nobody watched was listed only after 65 s

**Found by** an independent test, run by a model.

**How it showed** A search made while a cell's routers were all silent listed no gap.

**Cause** An idle owner tells the ledger only once a minute that it is watching.

**Fix** If a judge finds most of a cell's routers silent, a server waits only 5 s for an owner's word. A hub asks the zone for the list.

**What did not work** On paper, heartbeats in every region that reads unknown: some always do, and would fill the log.

**Cost** One more request to each zone for a search at a hub. The gap begins at the last heartbeat, so up to a minute early.

**Test** `a_cell_whose_routers_are_silent_is_named_as_unwatched_at_once`.
