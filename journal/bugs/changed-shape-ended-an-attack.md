# A flood that changed its shape read clear for seconds

**Found by.** An independent test, run by a model.

**How it showed.** UDP of one size turned to varied sizes. The attack ended, and a second began 4 s later. So did a scattered flood that fell under the ceiling.

**Cause.** The old shape was calm after 2 s, and the new one needs up to 9.6 s for a name. A large flood is named as a surge before its shape shows, and was then held to the ceiling.

**Fix.** An end waits, for one longest window at most, while the victim has a rise that the rule is on course to name (`onset/beside.rs`). A surge with a hostile shape needs only the floor, unless a ceiling is set.

**What failed.** Letting a flood listen to its whole class was dropped on paper. It would count the new shape twice, and miss a change of class.

**Cost.** If that rise is never named, the end is shown up to 7.6 s later, with the same date. The wait looks only at prompt samples, so it does not help behind flow caches.

**Test.** `lab/rig/tests/rig/tracker/changing.rs`: `a_flood_that_turns_to_a_shape_which_is_slow_to_name_is_one_attack`.
