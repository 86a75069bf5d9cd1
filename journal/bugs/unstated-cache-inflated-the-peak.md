# A cache with neither durations nor a stated timeout inflated peaks

**Found by** an independent test, run by a model.

**How it showed.** A peak read ten times too high.

**Cause.** [The first fix](flows-with-no-duration-inflated-the-peak.md) knew a cache only by its stated timeout.

**Fix.** A cache also shows by a record that has waited 2 s. So it does by two records in a row whose counts of samples are large and differ a little.

**What did not work.** One large count is no proof. An exporter that backs off writes 128 in each record, and its attack then never ended.

**Cost.** Such a flow's first record is spread over 60 s, so an onset can be dated early and an end shown late.

**Test.** `nor_does_one_with_no_stated_timeout_whose_records_have_gathered_samples_or_waited` in `crates/flow/tests/all/long_flows.rs`.
