# A rate that came on schedule was taken for overdue

**Found by** an independent test of the exports, run by a model.

**How it showed.** An exporter announced its rate three times as it started, 2 s apart, and then every 300 s. From 45 s its records had no rate, and a flood of 800,000 packets a second was not named. 0.4.0 named it.

**Cause.** [A rate ends after three missed announcements](rate-outlived-its-sampling.md), and their period was learned from the first repeat.

**Fix.** Repeats within 8 s of a process's first rate teach no period. The 8 s are a judgement, not measured on routers.

**What was left.** A timer that is lengthened on a running router, which [is fixed too](rate-ended-by-a-longer-timer.md).

**Cost.** A process that silently stops sampling before it has repeated its rate after those 8 s keeps the rate, like one that announces it only once.

**Test.** `repeats_as_a_process_starts_are_not_its_period` and `a_rate_outlasts_a_lengthening_of_its_timer` in `crates/flow/tests/all/sessions.rs`.
