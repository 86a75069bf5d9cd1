# A tape was dropped before the ledger had its flood

**Found by** reading the code.

**How it showed** If no disk took writes for 5 s while the members answered, and the judges then crashed, the flood was lost.

**Cause** A judge released a tape after 5 s with a quorum.

**Fix** Its trackers ask their server for a receipt, which that gives once its outbox holds no run from a tape.

**What did not work** Nothing else was tried.

**Cost** None was measured.

**Test** `senders_keep_their_tapes_while_no_server_can_write`.
