# Flows with one time for start and end inflated the sure peak tenfold

**Found by.** An independent test, run by a model.

**How it showed.** A flood of 400,000 packets a second read 3.3 to 4 million.

**Cause.** A written start was believed even though the exporter had never shown a duration, so each record was a spike.

**Fix.** Until an exporter has shown a duration, its records are spread like those with no start: over the time since the flow's record before, or the stated timeout.

**Cost.** With no stated timeout, the records before the first repeated flow are still spikes. Assuming 60 s there would delay every end at exporters that have no cache.

**Test.** `crates/flow/tests/all/long_flows.rs`: `a_cache_that_writes_each_end_as_the_start_too_makes_no_spikes`.
