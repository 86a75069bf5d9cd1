# A member that restarted on a full disk read unknown

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** It ran, and said "catching up with the ledger" until there was space. Before the restart it had answered readers on the same disk.

**Cause** A member began no read until it could vote, so that it would [not seem ready too soon](ready-before-readmitted.md). Its start ends with a write, which had the slots that it had missed.

**Fix** Once a write has waited for 5 s, a starting member reads as a learner does: by the answers of a majority of running members, of which it is not one. Readiness now asks apart whether its vote counts.

**What did not work** On paper, letting every starting member read at once: more code takes a confirmed read for the end of a start, and only a stalled disk gains.

**Cost** None. `/readyz` and the cluster view say "not ready" of a server that answers readers.

**Test** `a_member_that_restarts_on_a_full_disk_answers_readers_and_is_not_ready`, which needs root.
