# NetFlow 5 with no rate supported clear

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** Routers that sampled 1 in 1,000 left the header's rate 0. The region read clear through 1.5 Gbit/s.

**Cause.** The header's reader turned 0 into a stated rate of 1.

**Fix.** 0 is no rate, so the router abstains. To lose no flood by that, a record with no rate now counts for its own packets, in every format of
flows. It is delivered as a cached flow is, so no link learns a baseline from it.

**Cost.** An unsampled NetFlow 5 exporter with no cache must state a rate of 1 to support clear. `inspect` counts such records as `unrated`.

**Test.** `crates/flow/tests/all/missing.rs`: `netflow_5_with_no_rate_supports_no_clear_and_counts_its_own_packets`.
