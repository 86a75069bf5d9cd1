# A flow with half its times was counted in one second

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** Records with a start and no end, as Cisco's ASA sends, read 15 s of flood as 1 s. So did those with only an end, or a start after
their end.

**Cause.** The missing time was copied from the other one.

**Fix.** With no end, a flow lasted until its export. With no credible start, it began at its record before, or a timeout ago. A duration is read, and
a time of zero is no time.

**What did not work.** The new tests showed one more fault: an end that seemed to lie after the export, whose header has whole seconds, was clamped
alone. That shortened the flow by up to a second.

**Cost.** With no start and no announced timeout, a flow's first record is spread over 60 s until other flows have shown the timeout.

**Test.** `crates/flow/tests/all/long_flows.rs`: `a_record_with_half_its_times_is_spread_over_the_time_since_the_one_before`.
