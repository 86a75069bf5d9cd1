# A slow ramp was learned until a link's ninth day

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** A flood that grew by 0.5% a minute on the fifth day made no witness.

**Cause.** The bound by past peaks waited for a whole week, for fear of a weekend.

**Fix.** It starts with three days, which always hold a working day.

**What did not work.** Nothing else was tried.

**Cost.** A link that starts on a holiday of three days is a witness if its next day has three times their peak.

**Test.** `no_ramp_of_hours_is_learned_beyond_the_weeks_peak…` in `crates/score/tests/link.rs`.
