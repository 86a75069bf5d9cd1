# Links that lost their baselines and missed a flood's end abstained for good

**Found by** the scorer's author, a model.

**How it showed.** The region read unknown until `relearn --force`.

**Cause.** A link with no baseline sees a steady rate, whether a flood of the usual mix is over or goes on. Only its old normal can tell, and nobody else had that.

**Fix.** Each link page ends with one router's normal packets, in turn. Judges keep those, also through a revision, and hand them back in notes while such a flood is open. A state file that is too old to load gives the level too, so an outage of everything for hours needs no order. A link that carries under twice its old normal learns.

**What did not work.** Giving the link its old normal as a baseline was dropped on paper. If its sampling rate had been corrected meanwhile, it would be a false witness. As it is, the level can only end the wait.

**Cost.** Six bytes in a page that has room. If the collectors' files are lost and all of the cell's judges restart too, the level is gone and the order is still needed. Nothing then knows what was normal, and a steady flood sends the same as a calm link. Learning after a time would read clear in that flood. The ledger could keep the levels, but that takes a new stored format, and was not built.

**Test.** `links_that_lose_their_baselines_and_miss_a_floods_end_read_clear_again` and the one after it, in `crates/collector/tests/reporting.rs`.
