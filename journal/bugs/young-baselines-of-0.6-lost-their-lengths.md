# The upgrade from 0.6.0 blinded busy hosts to floods of one length

**Found by.** An independent test, run by a model.

**How it showed.** After 26 s on 0.6.0 and the upgrade, a new flood of one length on a game server went unnamed, and an open one ended.

**Cause.** The migration dropped the lengths of a key under five minutes old, since 0.6.0 had scaled their peaks down. And a flood of 0.6.0 has no shape, so it was held against the baseline of all its vector.

**Fix.** The peaks are scaled back up by the key's age. The baseline of a flood with no shape counts for at most a third of its peak.

**Cost.** None known.

**Test.** `young_ones_of_0_6_0_keep_their_lengths` and `a_flood_that_0_6_0_has_named_need_not_triple_all_of_its_vector`, in the tracker.
