# An owner that was cut off attacked expected traffic

**Found by** an independent tester.

**How it showed** An operator expected two streams while one owner was cut off. When the cut healed, both were open attacks for 2 s, and stayed on record.

**Cause** The owner weighed by the version that it had. The fold held its runs against later maintenance and keys, but not against expected traffic or limits.

**Fix** [A stale owner yields to a current one](../a-stale-owner-yields.md). A run keeps the version under which it was named, since its owner takes the new one before the run ends.

**Test** `a_collector_that_misses_a_row_of_expected_traffic_names_only_the_real_flood` and `a_stale_owner_adds_nothing_to_the_record_of_a_current_one`.
