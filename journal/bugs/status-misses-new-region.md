# A server that missed a revision vouched for its old regions

**Found by** an independent test of the readers, run by a model.

**How it showed** `status` exited 0 while a region that had been added was under attack. With TCP cut between servers it never ended.

**Cause** Readiness looked only at the quorum. The log named the revision at once, and the file came later.

**Fix** A revision is logged with its date. A server that does not run it 2 s after that date is not ready, reads unknown and takes no order. Within the 2 s it lists any new region that has an alarm, and an order waits until it has the new tokens. The calm of a judge with another revision counts on no server. A held revision is kept parsed, so a large one is taken in time.

**What did not work** The first version gave no grace where the log had named no revision before. The simulator, whose servers record no first one, then read unknown for 0.1 s after each first `apply`.

**Cost** Two bytes in each page of news. A server that leaves reads unknown from 2 s after the revision.

**Test** The four tests of `crates/node/tests/node/revisions.rs`.
