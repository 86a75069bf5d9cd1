# Flows whose clock lay far behind their header's were dropped

**Found by.** An independent test, run by a model.

**How it showed.** With flow times ten days behind the header's uptime, no flood was ever named. At 90 s behind, sizes were far too low.

**Cause.** Any age was believed, and what is older than the collector is left out.

**Fix.** If every flow of a session has ended over two minutes before its export, the least recent lag is taken off every age.

**What failed.** The first fix took any lag over a minute for a second clock. An independent test of it, run by a model, had an exporter fall 65 s behind, which then read clear. `an_exporter_that_falls_behind_does_not_pass_for_one_with_two_clocks` shows that.

**Cost.** A lag of one to two minutes, or one that begins while a session runs, is still taken for a queue. A queue of over two minutes that is there at a collector's start is taken for a second clock.

**Test.** `crates/flow/tests/all/long_flows.rs`: `flows_whose_clock_is_far_behind_their_headers_count_as_recent`.
