# A prefix that was listed in a flood was blind again at its end

**Found by.** An independent test, run by a model.

**How it showed.** UDP that followed a SYN flood was learned as normal.

**Cause.** A flood that began on a cold key made all of the victim's classes cold at its end.

**Fix.** Only the flood's own classes are learned anew.

**Cost.** None was seen.

**Test.** `lab/rig/tests/rig/tracker/edits.rs`: `a_host_that_was_listed_in_a_flood_is_not_blind_to_the_next`.
