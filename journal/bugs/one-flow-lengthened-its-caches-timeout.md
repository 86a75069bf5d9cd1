# One flow with no credible start held attacks open for a minute

**Found by.** An independent test, run by a model.

**How it showed.** A flow that began as the uptime wrapped to 0 kept an attack open over 30 s after its flood.

**Cause.** Such a flow is assumed to span 60 s, and the cache took that guess for its timeout, which held its watermark back. A swapped start and end that lie close together lose their start too, which would explain a peak of a thirtieth that another test saw in one run of four.

**Fix.** A guessed start counts towards the timeout only while no record of the cache shows a duration.

**Cost.** None.

**Test.** `crates/flow/tests/all/long_flows.rs`: `one_record_with_no_credible_start_does_not_lengthen_its_caches_timeout`.
