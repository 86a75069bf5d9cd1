# Links between servers: datagrams first

**Problem.** With a server at each of three sites and one of them dead, 0.3.0's p99 to an alarm was 202 ms with no loss, 623 ms with 2% and
1,077 ms with 10% (figures from the outside check that raised this, not measured here). Its servers talked by TCP, and added small UDP
copies only once the kernel said that a connection was repairing a loss. So the first loss in any 3 s always cost a TCP recovery, and at 2% most
losses are first losses.

## The transports alone

`experiments/links` times a vote of 120 bytes and its answer, 20 times a second, beside routine news of 1,100 bytes: one page a tick as in calm, or 50 as with 5,000
attacks open. Datagram transports say the vote again every 10 ms until it is answered, as the log does. Two VMs of 4 cores, 60 ms apart, MTU 1,500, loss each way, 25 s
(480 votes), one run each, all eight at once. The VMs' TCP was BBR, which flatters it: Cubic collapsed at such losses in [an earlier trial](full-links.md).

| transport | 2%, calm: p50, p99 | 2%, 50 pages | 10%, calm | 10%, 50 pages | one core, 50 pages |
|---|---|---|---|---|---|
| TCP, without TLS | 62, 178 ms | 117, 313 | 93, 376 | 220, 574 | 2.3% |
| QUIC datagrams (quinn 0.11, Cubic) | 62, 114 | never; 19% of the news came | 1,150, never | never; 7% came | |
| QUIC datagrams, with a fixed window | 61, 72 | 61, 72 | 62, 82 | 61, 82 | 4.8% |
| **one UDP datagram for each message** | **61, 72** | **61, 73** | **61, 83** | **62, 83** | 3.6% |

A loss costs a datagram transport one resend, 10 ms, and TCP at least a round trip, for everything behind the lost segment too.

**QUIC as it comes is the worst of the four.** Its datagrams are congestion controlled, so random loss shrinks the window until the queue before it only grows. We had guessed that
calm traffic, 30 kB/s, would fit any window. At 10% it does not. With the controller replaced by a constant, QUIC ties with plain datagrams, for a third more CPU (its acknowledgements).

So speed does not decide between those two. What did:

- QUIC would replace our sealing (200 lines) and the TCP link. But it cannot send in pieces under 1,200 bytes without our own splitting on top, and cannot connect at all where large packets
  are dropped. A test holds the servers to a path that loses every packet over 256 bytes and 30% of the rest, since a full queue that counts bytes behaves so.
- With QUIC alone, a firewall or proxy that passes only TCP stops the cluster. 0.3.0 works there.

## What was built

Each message that fits goes as one encrypted datagram, and by nothing else. TCP brings the keys, and carries pages of history and checkpoints.

We wanted one mode, and have two. Each server sends each peer a full-size probe every 100 ms, which says whether the peer's own probes arrive. Without a good word in
the last 330 ms the link is *strained*, and works as 0.3.0 did under loss: TCP, and pieces of 160 bytes in three copies. That covers a closed port, a queue that drops large packets, and
the first moments of a link. The probes replaced the reading of `TCP_INFO`, which could only react to a loss that had already cost its timeout.

| rejected | why |
|---|---|
| Pieces of 160 bytes always | Seven datagrams for a page of news, between every pair of servers. Packets are the cost: see [the budget](collectors.md) |
| Judging the path by gaps in the messages' numbers | Once strained, no large datagram is sent, so the path looks good again, and each return costs a few hundred ms of loss (argued) |
| TCP and UDP both, always | Twice the system calls in calm, for nothing that the probes do not give |

## Readers: no setting makes one TCP stream fit for 10% loss

With datagrams between the servers, 10% loss and one server dead, a reader on a server's own host had each alarm by p50 220 ms and at most 333 ms. Readers 20 and 45 ms away, on one
stream each, had p50 290 ms and at most 860, and the slowest of 41 had p50 480 and 1,115. So the rest of the delay was in the readers' streams, as suspected.
Those machines' clocks were later found up to 200 ms apart, so trust the differences here only between readers on one host. The manual's figures were taken again with the clocks set.

A mock of the stream tried the cures that a server can apply alone: a status every 140 ms, half of them behind a verdict, over 45 ms with 10% lost each way; 20 connections and about 3,200 verdicts for each row. The
figures are the delay beyond the least seen.

| server's setting | BBR: p90, p99 | Cubic: p90, p99 |
|---|---|---|
| as shipped: least timeout 50 ms, linear timeouts, statuses of 1,500 bytes | 100, 289 ms | 135, 496 ms |
| least timeout 8 ms | 96, 251 | 116, 563 |
| two comment lines, 4 and 12 ms after each event, so that a loss shows at once | 91, 247 | 167, 951 |
| a comment line every 10 ms for 80 ms | 82, 182 | 154, 1,244 |
| least timeout 8 ms, and statuses of 500 bytes | 87, and one connection stalled for 15 s | 90, 226 |

Chasing packets, our first guess, help under BBR and do harm under Cubic, Linux's default: each one that is lost is a hole that holds up the next verdict, and halves the window. We kept none of
these. A segment that is lost k times costs k round trips whatever the timers say, and the slowest of 41 readers meets k = 3 in most runs. What does help is a second path: a reader of two
live servers, or a learner at the readers' site, which gets its votes by datagram. `?region=` makes statuses small.

[Readers now get copies in datagrams](across-sites.md), and the comment lines came back where BBR can be had.
