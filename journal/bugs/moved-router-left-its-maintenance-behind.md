# A router that moved to another zone left its maintenance behind

**Found by** an independent test, run by a model.

**How it showed** It read silent beside a listed window, which `maintenance end` did not end.

**Cause** The window stayed in the old zone's ledger, and the end went to the new zone.

**Fix** After the move, the hub begins the rest of the window in the new zone and ends it in the old. An end goes to every zone that has a window. `apply` has a hub do the same for the routers that its folder has added to a zone.

**What did not work** On paper, using the hub's own token for that, which so far can only read. Also, moving every stranded window at each `apply`: that would open again one that an operator had ended in the new zone. My first version for `apply` went by a cut-off hub's old copy, and an independent test saw it open an ended window. Each hub now moves only the windows of zones that it has just heard, and `apply` warns of any zone that none has.

**Cost** The window is then in the mover's name. A provisioner may not set maintenance, so its move of such a router is refused. If that step of `apply` fails, it says so, and a second run does not repeat it. A move by `apply --zone`, or in the zones themselves, still leaves the window behind, since no zone hears of another.

**Test** `maintenance_follows_a_router_to_another_zone_and_ends_in_all`, `maintenance_follows_a_router_that_apply_moves_to_another_zone` and `apply_opens_no_ended_window_from_a_hubs_old_copy`.
