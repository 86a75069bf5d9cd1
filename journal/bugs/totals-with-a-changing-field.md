# Running totals counted several times if a field changed within their flow

**Found by** an independent test of the latest fixes, run by a model. The other half was left open by the author of [the fix before](classes-of-a-flow-mixed.md).

**How it showed.** With running totals and a TTL that changed between a flow's records, the peak was 1.3 million packets a second and not 0.75, and the end came 17 to 21 s late and not 4. And two flows that differed only in a vendor's field made a spike.

**Cause.** A fixed list said which fields tell flows apart. But no record says which of its fields are keys: one cache keys on the TTL, and another gives the latest packet's.

**Fix.** `long_flows.rs` keeps up to eight flows under one key, and goes by when their records come. Records that differ in a detail and leave the cache together are of two flows. A later total goes on from the closest one below it, whatever its details. If two flows of a size are mixed up, their sum is still right. One that follows at once, with under twice the total, is that flow's last record; if the flow then goes on, the two are told apart from there. A delta goes on from the record with its own details, if there is one.

**What did not work.** At first every record beside another was a second flow. An independent test, run by a model, showed that a last record with a vendor's counter then counted its whole total again. The rest is on paper. Taking the TTL off the list brings the spike back for caches that do key on it. Matching totals by their details first lets a chance match of TTLs subtract a small flow from a large one. Keeping a flow for each value, as deltas do, counts totals once for each.

**Cost.** Vendors' fields are hashed too. Totals with no start still take the ToS, tags and labels for keys, since such flows leave at any time. Two flows of a size that leave together count as one for their first timeout.

**Test.** In `crates/flow/tests/all/long_flows.rs`: `running_totals_count_once_whatever_changes_within_their_flow`, the three after it, and `flows_that_differ_in_any_likely_key_are_told_apart_however_they_come`.
