# Flows with one time for start and end inflated the sure peak tenfold

**Found by.** An independent test, run by a model.

**How it showed.** A flood of 400,000 packets a second read 3.3 to 4 million.

**Cause.** A written start was believed even though the exporter had never shown a duration, so each record was a spike.

**Fix.** If a timeout is stated, and the exporter has shown no duration, its records are spread like those with no start.

**What failed.** The first fix also learned a timeout from flows that came again. An independent test of it, run by a model, had an exporter with no cache: a sparse connection's pause became the timeout, and a flood read a twentieth of its size.

**Cost.** With no stated timeout, such records are still spikes. That is a known issue.

**Test.** `crates/flow/tests/all/long_flows.rs`: `a_cache_that_writes_each_end_as_the_start_too_makes_no_spikes`.
