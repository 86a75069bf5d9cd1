# A leaver retired while a start could still need it

**Found by** an independent test of the operator's tools, run by a model, on disks that took 150 ms to write.

**How it showed.** A member was replaced and stopped by itself. The three that stayed crashed at that moment. They then waited for the leaver, which refused to start.

**Cause.** A server told the leaver, and `apply` the operator, as soon as it had learned the slot of the removal. Its disk held only a vote for that slot, and a start from votes needs the old voters too.

**Fix.** Each heartbeat says how far its sender's disk is. A leaver counts as needed until a majority of the new voters have that slot on disk. Greetings and `apply` go by who is needed.

**What did not work.** Nothing else was tried.

**Cost.** A removal ends a sync and up to two ticks later.

**Test.** `a_leaver_is_needed_until_the_others_can_start_without_it` in `lab/modelcheck/tests/history.rs`.
