# Junk on the report port

**Problem.** The report port is open to the network under attack. Junk must not delay an alarm, and when there is too much,
regions must read unknown and never wrong. Three kinds cost differently: random bytes, lookalikes (right shape, wrong
tag) and a liar's spam (right tag).

## Design

One classic BPF program, attached to an `SO_REUSEPORT` group, picks a socket for each datagram (`ingest/sockets.rs`).

| option | verdict |
|---|---|
| A filter on each socket | The kernel adds filtered datagrams to the same count as overflows. A server could not tell junk from its own overload, and would tell vantages to stop repeating just when they should. So junk is *steered* to three sockets that drop everything, one for each reason |
| A socket and thread for each cell | Needs no locks, but lookalikes for one vantage id would blind that cell at all three judges |
| The kernel's default hash of addresses | Isolates one sender, but a sender can vary its port |
| **16 lanes by a salted hash of the vantage id** | A spammer cannot leave its lane without losing its key. A lane is 6% of a cell, and a clear quorum can spare 10%. The salt gives it other neighbours at each judge |

Only the last was built. Any reader takes from any lane, one batch from each in turn, and a reader that stays behind
wakes the next, up to half the cores and eight at most.

Two traps. The program runs before a batch from segmentation offload is cut up, so it must accept any multiple of the report's
length; the reader checks again. And `SO_REUSEPORT` lets a second server share the port in silence, so the server first
binds it plainly, which fails if anyone has it.

## Measurements

32-core AMD EPYC VM, shared with other work at a load of about 45. `floodwatch drill` with 10,000 vantages, 25% liars,
four floods and 5.8 s of lookalikes; one run each, so the times are rough. Rates are what the servers counted.

| servers | lookalikes at each | reports lost | slowest alarm | availability | wrong verdicts |
|---|---|---|---|---|---|
| 3 | 1.0 M/s | none | 86 ms | 99.99% | 0 |
| 1 | 3.7 M/s | 3% | 98 ms | 99.99% | 0 |
| 1 | 7.9 M/s, all that the sender managed | 38% | 85 ms | 99.99% | 0 |
| 3, each confined to one core | 2.0 M/s | 49% | 129 ms | 99.99% | 0 |
| 3, each confined to one core | 4.2 M/s | 74% | 131 ms | **88%** | 0 |

A core reads about a million lookalikes a second. Service outlasts that by a wide margin, because an alarm needs only
30% of the roster and a clear has most of a second to gather. It breaks between two and four times the reading
capacity, and it breaks to unknown. With the node sharing its one core with eight saturated readers, alarms still met the deadline.

The first rule for waking another reader, three full sweeps in a row, misfired: after a 4 ms sleep every backlog takes
that many. Three servers at 1 M/s spent 4.3 cores, some of it on each other's socket locks, and still overflowed 7,000
datagrams a second. Waking after 3 ms of backlog, and sleeping only 0.5 ms after one, gave 3.7 cores and 7 a second.

## Left

Overload is one flag for the whole server. A liar that overflows its own lane, which takes over a million datagrams a second,
makes the judges stop asking anyone for repeats. That matters only if the links are starved at the same time.
