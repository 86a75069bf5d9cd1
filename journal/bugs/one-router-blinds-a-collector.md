# One router took a collector's whole time

**Found by** an independent test of the limits, run by a model.

**How it showed.** A router sent 200 datagrams a second, each with 2,000 flows to scattered hosts. Floods through other routers, and in another region, were not named.

**Cause.** Its share was counted in datagrams, but one datagram can be 32,000 samples. The share also grew with the threads, though only one can work on a cell. Each sample then cost an eviction.

**Fix.** The share is counted in samples, and a cell's routers divide what one thread can do. Picks are [bounded for each router](many-victims-blind-a-collector.md) too.

**What did not work.** Nothing else was tried.

**Cost.** While a collector is behind, a heavy router loses datagrams sooner. In a cell of over 70, the least shares add up to more than a thread can do.

**Test.** `a_routers_share_is_counted_in_samples`, in `crates/collector/tests/reporting.rs`.
