# A flood became normal while its site was cut off

**Found by** an independent test of detection, run by a model.

**How it showed.** Eight lone vantages carried 10 Gbit/s to one host, and the attack was open. Their reports were dropped for 100 s. Afterwards the attack ended, and the region read clear in the flood.

**Cause.** Where only the judge's sum confirms a flood, a sender stopped learning only while a note under 30 s old said that the attack was open. It took the absence of notes for the word that it had ended.

**Fix.** The 30 s now pass only while notes come, and more slowly where the list of victims takes many notes. A note also says whether its judge has a flood that is not recorded, as without a quorum, and such a note counts for nothing. While no judge is heard, a sender learns nothing on a key for which it sends tables. That covers a flood that begins in the cut.

**What did not work.** Never learning a key that is claimed was considered and not built: a harmless new service is claimed too, and would never get a baseline.

**Cost.** Version 3 of the report format. A note lists 60 victims, not 64. In a cut, a new service behind lone vantages is learned only once the cut is over.

**Test.** `a_flood_that_only_the_judges_sum_confirms_is_not_learned_while_they_are_cut_off`, in `lab/replay/tests/traps/cuts.rs`.
