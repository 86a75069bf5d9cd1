# A lower floor named standing traffic

**Found by** an independent test of the core, run by a model.

**How it showed.** An operator lowered a floor to 300 packets a second. Five hosts with standing pings were named, and stayed attacks.

**Cause.** They had been under the old count that picks a key. What the shared counters held of them was read by the new count, and so came out many times too low.

**Fix.** For 8 s after the limits are lowered, a new key's prior is read by the former count.

**What did not work.** The first fix made such keys cold. An independent test of detection, run by a model, showed that a flood of 60 times the old floor was then learned.

**Cost.** In those 8 s, liars can raise a prior as far as they could before the revision. A restart in them loses the counters, so such traffic can still be named.

**Test.** `a_much_lower_floor_names_no_standing_traffic_and_hides_no_flood`, in `lab/replay/tests/traps/revisions.rs`.
