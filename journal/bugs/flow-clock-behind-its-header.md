# Flows whose clock lay far behind their header's were dropped

**Found by.** An independent test, run by a model.

**How it showed.** With flow times ten days behind the header's uptime, no flood was ever named. At 90 s behind, sizes were far too low.

**Cause.** Any age was believed, and what is older than the collector is left out.

**Fix.** If even the newest flow of the last 30 to 60 s ended longer ago than the longest supported timeout, that lag is taken off every age.

**Cost.** If an exporter's clocks part while it runs, up to a minute of flows is still misdated.

**Test.** `crates/flow/tests/all/long_flows.rs`: `flows_whose_clock_is_far_behind_their_headers_count_as_recent`.
