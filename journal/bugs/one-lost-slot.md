# One lost slot hid the rest of the history

**Found by** the review of the ledger's second format, which stated it as a limit.

**How it showed.** With one slot damaged on every server, a wiped server copied nothing before it, and answered 503 for everything after it too.

**Cause.** History is copied backwards, since a slot's hash vouches for the one before. Nothing vouches for what lies below a lost slot. The index goes forwards, and waited at the gap for ever.

**Fix.** A peer that lacks the slot that it is asked for offers the last one that it has below. Once every peer has failed, the copy goes on from there, on that peer's word and checksum. Should the lost slot turn up, it must continue that history.
The index goes past a gap that has not shrunk for 5 s. It refuses the verdicts in it, and any page of attacks that would cross it, and starts again if a part of the gap is filled.

**What did not work.** Nothing else was tried. Two things are left. A backup is one unbroken chain, from which a restore works out the state, so none can be made across the hole: that needs a checkpoint in the backup. And a slot that is lost
everywhere after the last checkpoint of servers that have all stopped is needed for their state, so only `ledger recover` goes on from there.

**Cost.** A copy that stalls for 5 s and goes on has the index made again from the first slot. The index's mark gains a list of holes, in format 3.

**Test.** `slots_that_are_lost_everywhere_stop_the_copy_of_no_other` in `lab/modelcheck/tests/history.rs`, and `a_slot_that_is_lost_everywhere_costs_readers_only_its_own_verdicts` in `crates/store/tests/store/damage.rs`.
