# An overloaded judge was sent more, and still vouched for floods

**Found by.** The drill of 100,000 vantages, and a review of the code by a model.

**How it showed.** That drill had 11 to 18 wrong verdicts in each run. In the rig, judges whose trackers stood still were sent 20,235 pages in place of 3,561.
One such judge of three held an attack open for 13 s too long, and the region read attack all that time.

**Cause.** Answers left only after the weighers' queue, so senders took a slow judge for a lossy line, and repeated everything. Dropped pages made the judge ask for more.
And a server's heartbeats and sizes spoke for its trackers' runs, however far behind those were.

**Fix.** Each region has a `SampleQueue`. After 120 ms of waiting, the reader's thread answers "busy", which stops blind repeats. After 500 ms the queue is emptied, and for 2 s the judge
asks for nothing, renews no lease and counts no calm. Its senders tape their rises unless another judge answers. Trackers that have had no turn for a lease lose their active runs, as unheard.
Runs that a busy judge finds are withheld until it has caught up, or for 15 s. Those that have ended by then wait for the tapes too. Without that, one flood was dated 1.1 s late, and one split.
Any free thread weighs the region that is due, so two large regions no longer share a thread by a hash. Receipts wait for the trackers' next turn, and no longer stop all readers during a weighing.

**What failed.** Each was played on two pulses in the rig, with time for 0 to 60 pages a second.

| attempt | result |
|---|---|
| A busy judge gives up its runs in each turn | Pulses were joined, and sizes fell to a sixth |
| A busy judge takes no page at all | Attacks of no length, 0.6 s of false clear, and tapes 10 s later |
| Pages wait 2 s before they are dropped | One flood was split, and another lost |

**Still open.** If all judges have time for a calm's pages but not for a flood's, they catch up as it ends, and give its withheld run before the tapes. No tape corrects a recorded attack.
Dates were right to 0.5 s, but sizes were down to a quarter, attacks were open from 1 to 7 s after their floods, and once a clear lasted 1.3 s into a flood.

**Cost.** A judge that falls 0.5 s behind is out for 2 s. A small cell's queue used to hold many seconds, so it now drops pages that it would have weighed late.

**Test.** `lab/rig/tests/rig/overload.rs`. The first two tests fail with the queue's bounds and the lease switched off. The threads and the receipts have no test of their own.
