# One lost slot hid the rest of the history

**Found by** the review of the ledger's second format, which stated it as a limit.

**How it showed.** With one slot damaged on every server, a wiped server copied nothing before it, and answered 503 for everything after it too.

**Cause.** History is copied backwards, since a slot's hash vouches for the one before. Nothing vouches for what lies below a lost slot. The index goes forwards, and waited at the gap for ever.

**Fix.** A peer that lacks the slot that it is asked for offers the last one that it has below. Once every peer has failed, the copy goes on from there, on that peer's word and checksum. Should the lost slot turn up, it must continue that history.
The index goes past a gap that has not shrunk for 5 s. It refuses the verdicts in it, and any page of attacks that would cross it, and starts again if a part of the gap is filled.

A second fix let backups and pages of attacks go past a slot once every member's heartbeat shows the same gaps. Such a backup has format 4: its header lists the holes, and it carries a checkpoint, since the slots no longer give the state.
A server that finds damage after its last checkpoint takes a new one at once.

**What did not work.** Going past any gap that lasts would let a server that is cut off from the one holder leave out attacks, and hand out a short backup, so it takes every member's word.
My first restore wrote the slots on both sides of a hole as one run, which put the later ones under wrong numbers. The test with real servers caught that.

**What is left.** If a slot after the last checkpoint is damaged on every disk before any server notices, and all stop, the state after it exists nowhere. The slot may have held a revision, an order or a change of members,
so to go on would be a guess. That stays an operator's decision, by `ledger recover`, which [keeps the later slots](recovery-stopped-at-a-hole.md).

**Cost.** A copy that stalls for 5 s and goes on has the index made again from the first slot. The index's mark gains a list of holes, in format 3.

**Test.** `slots_that_are_lost_everywhere_stop_the_copy_of_no_other` in `lab/modelcheck/tests/history.rs`, and `a_slot_that_is_lost_everywhere_costs_readers_only_its_own_verdicts` and `a_slot_that_is_lost_everywhere_stops_no_backup_and_no_search` in `crates/store/tests/store/damage.rs`. With real servers, `a_slot_that_every_server_loses_stops_no_start_no_backup_and_no_paging`.
