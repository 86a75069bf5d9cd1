# A lower floor named standing traffic

**Found by** an independent test of the core, run by a model.

**How it showed.** An operator lowered a floor to 300 packets a second. Five hosts with standing pings were named, and stayed attacks.

**Cause.** They had been under the old count that picks a key. That time was taken to show that they had been under the new one.

**Fix.** If a prefix's limits fall to under half of the lowest before, its keys that are picked in the next 8 s are cold. A key is picked from about a quarter of the floor, so a smaller step needs nothing.

**What did not work.** Scaling the shared counters was dropped on paper. A prior is bounded by the count so that liars cannot raise it, and the old bound would let them hide floods far above the new floor.

**Cost.** On that prefix, a small flood that is there within 8 s of the revision is learned. Other prefixes are not touched.

**Test.** `a_much_lower_floor_names_no_standing_traffic_and_hides_no_flood_elsewhere`, in `lab/replay/tests/traps/revisions.rs`.
