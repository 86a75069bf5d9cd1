# A flood that the controller never saw open kept no hold

**Found by** an independent test of the controller, run by a model, and the outside check of crashes.

**How it showed** A route went seconds after a flood that fell in an outage of the ledger. And a withdrawal from before a crash went ahead within the hold of a flood that had come and gone meanwhile.

**Cause** Such an attack wanted nothing, and a start waited only for the open attacks, and only for 3 s.

**Fix** It keeps what is in force, for a whole hold. After a snapshot, holds stand still until the missed verdicts are read, or for a minute if the history cannot give them. After a start, a hold that had just ended keeps its routes until then.

**What did not work** I first took the plan to have caught up only once some region was known. The reference model found at seed 5 that a start then sent nothing for 3 s if all were unknown with open alarms.

**Cost** With no cluster, a restart announces again a route whose withdrawal was under way.

**Test** `a_flood_that_fell_in_an_outage_starts_the_hold_again`, `a_withdrawal_from_before_a_crash_waits_out_the_hold_of_a_flood_that_was_missed`.
