# Links with no baseline learned a flood that the ledger did not hold

**Found by** an independent test of detection, run by a model.

**How it showed.** In a loss of quorum, or under a victim's attack, flooded routers moved to another collector or theirs restarted with no state. Three seconds later the flood was their normal, and the cell read clear.

**Cause.** A judge told its links of its own finding for only 2 s after the last one. Links that are learning make no finding, so their silence counted as the flood's end. A revision also made a judge that knew nothing.

**Fix.** The word stands until the cell has a calm quorum, or a quorum of votes and no link that is learning. A new judge takes it from each judge before it that had one of its routers.

**What did not work.** Waiting for a calm quorum alone was dropped on paper. A cell that a reroute has left between clear and attack would never learn again, and would refuse `relearn`.

**Cost.** A liar that claims to be learning can hold the word while the cell is not clear anyway. If the judges restart too, and the ledger has no such attack, nothing remembers the flood.

**Test.** `links_that_lose_their_baselines_in_a_flood_that_the_ledger_lacks_do_not_learn_it` in `crates/collector/tests/reporting.rs`.
