# A judge that lost most pages recorded the gaps between pulses

**Found by.** An independent test, run by a model.

**How it showed.** With 92% loss at one judge, the calm between pulses was recorded as attacks, seconds after the last pulse.

**Cause.** Its run was unheard, but samples from the silence kept moving the run's last sight, across any gap. The closed run then spanned all pulses, and the fold recorded what no attack covered.

**Fix.** Samples from a silence lengthen a run only within 2 s of its last sight. Later ones begin a run of their own, and need as many samples as any onset.

**What failed.** The fix for [the half-deaf judge](half-deaf-judge-joined-floods.md) was expected to cure this too, and did not. Beginning a run on any sight then made an attack of one stray sample, hence the demand for an onset's samples.

**Cost.** None found.

**Test.** `lab/rig/tests/rig/hearing.rs`: `a_judge_that_loses_most_pages_records_no_gap_between_pulses`.
