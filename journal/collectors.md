# Collectors, and a fixed budget for reports

**Problem.** 0.3.0 ran a process for each router, and each sent its own datagrams. An outside check projected 18 to 38 cores for 10,000 routers, and saw three servers collapse at 30,000 vantages,
because loss made vantages repeat, which made more loss. A server took 200,000 datagrams a second whether they held 102 bytes or 1,400. (Those figures are the check's, not ours.) Three
mechanisms had been added to tame the repeats: levels, the pause and the hush. Each cured the last one's fault.

The commit tagged `collectors`, 1a8113d, is the first at which collectors did the whole job.

## The budget

Every sender has a number of datagrams a second that follows from the configuration, and nothing raises it. So there is no feedback to go wrong, and all three mechanisms are deleted.

| choice | instead of | why |
|---|---|---|
| Whole snapshots at a fixed rhythm | Changes only, with acknowledgements | Silence must never pass for calm, so every router's age has to travel anyway. That is one byte, and a page holds 224. Acknowledgements would save only bytes, which are not the cost. [Later built and measured](acknowledgements.md): they save datagrams too, but only in calm. |
| A budget from the size of the fleet | One constant for each kind of sender | A constant that 10,000 lone vantages can bear, 16 a second, starves a fleet of 200, and a collector with 5,000 attacks open needs 1,700. `init` knows the fleet. A power of two seldom changes |
| A note only when a page asks | Judges that remember addresses, and send on timers | The judge keeps no address and no timer, a replay cannot redirect a note, and notes are bounded by the budget too. 0.3.0's notes were part of its overload |
| Claims name routers by number | By place in the sender's list, which is shorter | A collector and a server are a revision apart during every change, and a place would then blame the wrong router |
| The cell's name, hashed, in the header | Its first router's number | Removing that router would have silenced the whole page |

With 95% of all reports lost, the shared scenario `starved` keeps 100% availability, at 2,800 datagrams a second delivered.

## Lanes

0.3.0 spread datagrams over 16 sockets by the sender's number, so that a liar's spam could crowd out only its own lane, 6% of a cell. With collectors that is a trap: one collector is a whole cell, and
lookalikes with its number would fill exactly its lane, at all three judges. Now a sender's pages take the lanes in turn. Junk then costs everybody the same share, and 40 snapshots a second bear 95%.
A sliding window lets pages overtake each other, and a count for each sender stops a liar's spam before it is decoded.

Pages with news go to lanes that wake the reader, and snapshots to lanes that it sweeps every 5 ms. So calm costs 200 wake-ups a second, and news waits for none.
[Later](large-fleet.md#a-liars-spam), lone vantages got their 16 lanes back.

## What each change gained

A quarter of the outside check's carrier: 2,500 routers, 574,000 samples a second, each sent to two collectors. Cores are both collectors' together, in calm, on VMs of 8 cores that differ by up to half between
themselves. Pairs ran on the same VM unless the row says otherwise.

| change | before | after | |
|---|---|---|---|
| First whole version, on 256 routers only | | 3.6 cores | nearly all in the tracker, which weighed every key every 2 ms |
| The tracker weighs fewer keys (its own entry has the steps) | 3.6 | 0.64 | the same 256 routers |
| Thin link-time optimisation, **together with** other work on the tracker | 1.7, 2.2 | 0.9, 1.0, 1.6 | other VMs; not separated. Before it, `UnixMs::since` and `+`, not inlined across crates, were 8% of a server's profile |
| Fetching a router's state two datagrams ahead, in a batch that spans lanes | 1.02, 1.34, 0.86, 1.12, 1.27, 1.03, 1.16, 1.01 | 0.90, 1.32, 0.84, 0.97, 1.02, 0.96, 1.00, 0.89 | 11% |
| Huge pages for the heap | 1.04, 1.12 | 0.94 to 1.36 | **no gain**, and a fifth more memory. We had guessed that page walks in a VM were most of each miss |

After the third, a third of the time was the kernel's, 18% the tracker's shared counters, 9% decoding, and about a fifth first touches of a router's state, which is what the prefetch went after.

On the whole carrier, 10,000 routers, in three alternating runs on one VM of 32 cores, all these changes together:

| | 1a8113d | 387ee6c |
|---|---|---|
| cores in all | 10.6, 10.4, 10.5 | 4.4, 3.9, 3.8 |
| p99 | 1,927, 1,664, 1,927 ms | 115, 114, 113 ms |
| availability | 0, 7, 5% | 100% |

## Smaller decisions

- **Arrival times come from the kernel.** A collector that was paused for 5 s would otherwise take its queue for fresh traffic, and for a burst. It costs a control message for each datagram.
- **One thread, with relief,** as in the server, and not a thread for each cell. Steering by source address needs a table in the kernel, and fails behind a replicator.
- **A router's share is enforced only while the collector is behind.** The flooded router is the one that exceeds its share, and its samples are the ones that matter.
- **Notes are read between sweeps.** Registering the sending socket with the runtime wakes it for every datagram that leaves.
- **Forwarding has its own thread and a bounded queue,** since a send costs more than all that is done with a datagram. Copies are not forwarded, which also breaks a loop.
