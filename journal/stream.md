# Serving the stream

**Problem.** A stalled subscriber must cost bounded memory, delay nobody and lose nothing, and 1,000 readers of 64
regions must be served cheaply.

## No queue for each subscriber

A queue for each subscriber must be dropped when it fills, and then needs a second path to catch up. Here the node
publishes one immutable feed, and a subscriber is only a cursor, which is asked for an event when its socket can take one. Live,
stalled and resumed subscribers run the same code. The JSON is made once, and copied into each stream.

The kernel is the other queue. `TCP_NOTSENT_LOWAT` bounds it at 32 KiB without capping the bytes in flight, as a small send
buffer would for a backup over a long path. `TCP_USER_TIMEOUT` closes a stream that takes nothing for 30 s.

With 2 million verdicts stored, one Python client on loopback, and a 32-core AMD EPYC VM shared with other work:

| what | result | the server's resident memory |
|---|---|---|
| `GET /v1/regions` | 0.27 ms, p99 0.97 ms | 20 MB |
| a page of 1,000 verdicts | 2.3 ms | 30 MB |
| a backup, 328 MiB | 3.7 s | 30 MB |
| the whole history through the stream | 20 s, perhaps the client's limit | 39 MB |
| 1,000 subscribers that ask for all of it and read nothing | all closed after 32 s | 68 MB |
| and 3,300 idle connections on top | the 204 over the limit closed at once | 99 MB |

## Fan-out: three ideas that did not help

With 15 servers, 64 regions of 20 vantages, and floods in eight regions at once, the median alarm reached the slowest of 15 readers
in 83 ms, and the slowest of 1,000 in about 115 ms. Each verdict is followed by a 9 KB status, so the guess was that late
verdicts queue behind those bytes. The load was 50 to 78 throughout.

| variant | median of each run, ms |
|---|---|
| as it is | 115, 109, 120, 117, 111 |
| rest 12 to 20 ms after each feed, so that a burst's verdicts share one status | 119, 113, 116, 123, 111 |
| verdicts at once, statuses held for 20 ms | 113, 118, 114, 109 |
| six API threads in place of two | 112, 118 |

The guess was wrong: with no status in the way at all, nothing changed. Timestamps inside the servers showed the first delivery anywhere
at about 80 ms, the slowest server's first delivery 17 ms later, and 3 to 13 ms from a server's first stream to its last. A burst is up to
16,000 writes and as many reads, all on the few idle cores of one machine, so the likely cause is servers waiting for a
core. None of the variants was kept. They deserve a second trial on separate machines, where a server's link could be the limit.

The 2,000 streams cost about 0.5 core over all 15 servers.

## One chunk for a burst

The same workload read unknown for 0.3% of the time with no fault to explain it, and 1% at 100,000 vantages: up to 30 ms for each verdict.
Each event was its own HTTP chunk, and a client's library hands over one chunk at a wake-up. A busy reader therefore took the verdict,
served its other streams, and only then took the status. In between it must show unknown. The events that are ready now go as one chunk.

| two runs each, at real-time priority on a busy VM | availability | p50 / p99, ms |
|---|---|---|
| a chunk for each event | 99.67%, 99.71% | 82/96, 80/101 |
| **joined** | 99.91%, 99.91% | 80/98, 80/228 |
| joined, with a rest of 4 ms after each feed | 99.92%, 99.91% | 82/115, 82/94 |

The 228 was one burst, and is not explained. Joining did nothing for the time to alarm, and nor did the rest.
