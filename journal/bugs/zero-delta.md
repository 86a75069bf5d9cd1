# A delta of 0 counted the flow's whole life

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** A closing record with a delta of 0 and a total of a million counted a million.

**Cause.** Zero stood for a missing element, so the total was used in its place.

**Fix.** The template says which counts there are. Totals serve only where it has no delta.

**Cost.** None.

**Test.** `crates/flow/tests/all/long_flows.rs`: `a_delta_of_zero_counts_nothing_beside_its_total`.
