# A returning owner named services that had grown

**Found by** an independent tester.

**How it showed** One server was cut off for 80 s, in which three services started and doubled. On its return they became attacks that stayed open.

**Cause** It weighed against its old baselines for the half second until it had borrowed newer ones, and a flood kept the baseline that it began with.

**Fix** [A stale owner yields to a current one](../a-stale-owner-yields.md). Such a flood also takes the borrowed baselines, and ends if they explain it. No replay starts from baselines that borrowed ones have replaced.

**Test** `a_returning_owner_names_no_service_that_has_grown_meanwhile_but_a_real_flood_at_once`, and for the opposite case `a_returning_collector_whose_twin_dies_names_a_flood_that_is_there`.
