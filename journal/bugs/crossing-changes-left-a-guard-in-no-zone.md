# Changes that crossed left a guard or a router in no zone, or a guard in two

**Found by** an independent test, run by a model.

**How it showed** Both succeeded, and the row was neither of them.

**Cause** Each added in one zone and removed in the other, at once. The check afterwards ignored guards, and took a router in no zone for a later removal.

**Fix** The check sees a guard in two zones, as it did a router. A change is also made again if no zone has its router or guard, and its own write has removed one: each of two such moves has removed the other's. That check first went by a dry run's summary, where a row that had moved on hid one that was lost. In that case the hub now looks for each row in its copies.

**What did not work** Writing the zone that gets it last. That rules out none, but an independent test showed that a client which ended between the two writes left the router in no zone, in 3 of 5 tries.

**Cost** A removal that crosses a move, before that has been answered, can count as the earlier of the two.

**Test** `changes_that_cross_leave_a_router_or_a_guard_in_one_zone` and `a_request_with_several_routers_that_another_overtakes_in_one_zone_loses_none`.
