# A recovery stopped at a hole

**Found by** an independent test of the latest fixes, run by a model. The review of the ledger's second format had stated one half as a limit.

**How it showed** A backup with a hole was restored to a member that was behind the hole. `restore` exited 0, and `recover` stopped at the hole and used five shown numbers again. It did the same at a slot after the last checkpoint that every disk had lost.

**Cause** A recovery took only slots that followed each other from the disk's checkpoint, and `restore` dropped the backup's own.

**Fix** One walk serves `recover`, `ledger backup` and a restore to an empty folder. It goes past a hole wherever something vouches for the other side: the disk's journal up to its head, and beyond that a backup's list of holes, which `restore` now saves with the backup's checkpoint.
Where no checkpoint covers a hole, the state goes on without it. A later clear, or a later attack on the same victim, ends an attack whose end was lost, and the judges end any other.

**What did not work** Any readable slot after a hole would have been simpler, but the archive keeps slots of histories that were given up, with good checksums. And a hole at the very end is not kept: it would stay a gap for good, with nothing behind it to gain.
If the hole held a region's last verdict, and no later order names it, its number is used again. My first version let an old backup fill that hole later, which would have put two verdicts under one number. `restore` now leaves such a slot out.

A test of this fix, run by a model, broke it twice. An alarm whose only open attack began in the hole looked like one of 0.3.0, and became a made-up attack on a /24. And a `confirm` after the hole passed to the next attack, which got the lost one's id, and was blackholed.
So a recovery now adds a verdict where needed: it closes such an alarm, and takes a number past any that a later order names.

**Cost** A new file, `log/restored`. A backup of format 4 may have holes after its checkpoint. A restore to an empty folder reads its slots twice. An order in an uncovered hole is lost, and `recover` says so.

**Test** `crates/store/tests/store/holes.rs`, and with real servers `a_slot_that_every_stopped_server_has_lost_costs_a_recovery_only_its_own_verdict`.
