# A repeated `apply` undid a removal

**Found by** an independent tester.

**How it showed** A revision exempted a host, and its `apply` missed one zone. The exemption was then removed at a hub, which both zones acknowledged. When `apply` was run again, the zone that had missed it took the exemption for good, and a flood there read clear.

**Cause** Each zone gave a file's rows a new stamp at each try. The removal had altered no table in that zone, so the merge of tables did not see it either.

**Fix** The first try's dry run gives one stamp, which every zone's folder keeps in `.tried` until that zone confirms. A row with a higher stamp stays, and `apply` names it. [The options](../one-rank-for-a-write.md).

**Tests** `every_zone_ends_with_the_last_write_of_each_row`, `an_apply_that_reaches_a_zone_late_undoes_no_removal_since_its_first_try`.
