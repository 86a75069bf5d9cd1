# A roster that was corrected before `apply` stranded collectors

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** One update left out a collector, and the next put it back. After `apply` the running collector's key counted for nothing, and it could fetch no other.

**Cause.** The first update retired the collector's id, and the second drew a new one. The folder did not know that the retirement had never been in force.

**Fix.** `apply` notes the revision in force in the folder, as `.in-force`. What a roster dropped since then returns as it was: a collector's id and settings, a vantage's key, and a cell's judges. A folder with no note takes its last issue for the one in force.

**What did not work.** The first version also gave a revoked vantage its number back, which an older test forbids. Those stay retired.

**Cost.** One more copy of `cluster.toml` in the folder. A revision that is sent straight to the API leaves no note, so a collector that it retired gets its old key back if a later roster names its address.

**Test.** `a_roster_that_is_corrected_before_it_is_applied_costs_no_key_and_no_judge` in `tests/setup.rs`.
