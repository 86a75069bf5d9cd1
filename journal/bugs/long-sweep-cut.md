# A collector that was behind cut a sweep of over 3,000 flows

**Found by** an independent test of detection, run by a model.

**How it showed.** A flood whose records came at the end of each sweep was not named.

**Cause.** Datagrams beyond a router's share are dropped while the collector is behind. That suits samples, which are scaled up. A cached record is the only word of its flow, and a sweep always drops the same end.

**Fix.** Such datagrams are decoded, which is cheap, and their flows wait in `deferred.rs`. Each poll plays a millisecond's worth, with the routers in turn. A router may hold as many flows as it leaves free, which is 131,072 if it is alone.

**What did not work.** All on paper. A larger burst lets each liar stall the collector for longer. Thinning the flows gives an innocent host a flood's weight now and then. Keeping whole datagrams breaks the check for copies, which forwarding between collectors needs.

**Cost.** Up to 29 MB for a cell under overload. A flow that has waited 10 s is dropped.

**Test.** `a_flood_at_the_end_of_a_long_sweep_is_claimed_by_a_collector_that_is_behind` in `crates/collector/tests/reporting.rs`.
