# One large flow of a cache with no durations was a burst

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** Its peak was 5 times the truth.

**Cause.** Only two neighbouring counts that were nearly equal showed that an exporter does not scale its samples up.

**Fix.** So does a count of 16 or more that is no multiple of the sampling rate.

**What did not work.** At first a router that had backed off 128 times passed for a cache too, and its attack ended very late. So a power of two shows none. A cache with a rate of 1 still shows only by a record that has waited.

**Cost.** None known.

**Test.** `nor_does_one_with_no_stated_timeout…` in `crates/flow/tests/all/long_flows.rs`.
