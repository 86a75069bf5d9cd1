# An edit of the prefix list forgot floods and baselines

**Found by.** An independent test, run by a model.

**How it showed.** Widening or removing a row ended a carpet in mid-flood. A wider row, or the end of one exemption, let the next flood be learned.

**Cause.** A flood stayed on a key that no sample reached. Everything in a new row, and every block around it, was made cold.

**Fix.** Claims move to the key that their samples reach (`shard/relisting.rs`). Only addresses that were not watched are cold. A block adds the baselines of a row that it takes in. It measures unknown addresses for 9.6 s of each router's time, and weighs the others meanwhile (`key/annexes.rs`).

**What failed.** A block that was saved while it measured was first marked only by its exposure. After a silence and a crash it took a service for a flood. It is now saved as unwatched.

**Cost.** None was seen. A snapshot holds only a digest of the list, so several edits of one /16 while a collector is down still make it cold.

**Test.** `lab/rig/tests/rig/tracker/edits.rs`.
