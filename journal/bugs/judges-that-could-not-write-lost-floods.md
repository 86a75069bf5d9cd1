# Floods were lost if their judges could not write, and then restarted

**Found by** an independent test, run by a model.

**How it showed** In split cells and behind lone vantages, the servers' disks were full or hung, and the servers were then restarted. All 14 floods of that time were lost, but for those of the last 4 s.

**Cause** Senders taped only while no judge with a quorum answered. These judges had one, but held their runs only in memory.

**Fix** A server also says that it is cut off while its judges hold runs, and the ledger has taken none of their batches for a second. The tape's lead-in covers that second.

**What did not work** Nothing else was tried.

**Cost** Senders write a tape, and judges play it, whenever commits stop for over about 2 s in a flood. It has not been timed.

**Test** `floods_outlast_judges_that_could_not_write_and_then_restart`.
