# Floods that returned while an end waited for the disks were lost

**Found by** an independent test of the core, run by a model.

**How it showed** The syncs of two of three members hung for 25 s. A victim whose attack was open got three more floods. Only the last was recorded.

**Cause** The members still answered reads, so each server took the attack for open and gave it the news. Its end had been proposed early in the stall, and was chosen later with that date. An attack remembers only the last return of its flood.

**Fix** Once a ballot has gone undecided for a second, floods that an open attack covers are kept as doubtful, as they are without a quorum. The next slot settles them.

**What did not work** On paper, treating a stall as a loss of quorum: ends wait until a quorum has lasted, so a busy ledger on slow disks would end nothing. In the first try, a return that was known only by its calm stretched the first flood to that time. A test of the node showed it.

**Cost** In such a stall a server rewrites its kept floods five times a second.

**Test** `floods_that_return_while_an_end_waits_for_the_disks_are_all_recorded`, in `crates/node/tests/node/kept.rs`.
