# Links learned a ramp of under 1.2% a minute, however high it went

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** A flood of the usual mix that grew by 0.5% a minute made no witness.

**Cause.** A link remembered nothing but its present normal.

**Fix.** It keeps nine daily peaks with its baseline. Its normal does not rise above those from before yesterday.

**What did not work.** A bound from the second day on was dropped on paper. It would hold a first Monday against a weekend.

**Cost.** 23 bytes for each link. Traffic that slowly triples a cell's weekly peak within two days is now an alarm.

**Test.** `no_ramp_of_hours_is_learned_beyond_the_weeks_peak_and_a_link_may_grow_by_a_fifth_a_day` in `crates/score/tests/link.rs`.
