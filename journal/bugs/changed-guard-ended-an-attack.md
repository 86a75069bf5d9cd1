# A change of its guard ended an attack in mid-flood

**Found by.** An independent test, run by a model.

**How it showed.** Adding a router to a guard gave two attacks, with a clear between them.

**Cause.** The fold ended the run of a guard that is not listed, and the new guard's track began empty.

**Fix.** The fold takes such a run for an unheard one of its witnesses' cell. The tracker hands the flood to each group that has enough of its witnesses.

**What failed.** The tracker's part alone left 0.2 s of clear.

**Cost.** The cell can have a run beside the new guard's.

**Test.** `lab/rig/tests/rig/tracker/edits.rs`: `a_changed_guard_ends_no_attack`.
