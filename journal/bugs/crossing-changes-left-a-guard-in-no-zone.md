# Changes that crossed left a guard or a router in no zone, or a guard in two

**Found by** an independent test, run by a model.

**How it showed** Both succeeded, and the row was neither of them.

**Cause** Each added in one zone and removed in the other, at once. The check afterwards ignored guards, and took a router in no zone for a later removal.

**Fix** The zone that gets it is written last. Each removal then comes before its own addition, so one addition outlasts both. The check sees a guard in two zones, as it did a router.

**What did not work** On paper, making the change again if no zone has it. That undoes a removal that really came later.

**Cost** One more round trip. A request that gives guards or routers to several zones still writes those at once.

**Test** `changes_that_cross_leave_a_router_or_a_guard_in_one_zone`.
