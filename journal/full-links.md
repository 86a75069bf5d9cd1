# Servers behind a full link

**Problem.** With each server's link capped at 85% of the reports' load, behind 100 ms of queue, availability was 18% and alarms came
up to 36 s late. [Letting TCP bypass the queue](real-machines.md#links-that-the-reports-fill) gave 99.9%, so the reports were enough, and the links
between servers were what failed. The docs told operators to give those links priority, which is no default.

**The rig** is `experiments/reporting/full-links`, or scratch variants of it: three servers, 800 vantages in 8 regions, 24 floods in 21 s, TLS. This
kernel has no `netem`, so random loss comes from nftables and adds no delay. Each figure is one run, with up to six runs at once on a VM that
other work kept at a load of 15 to 70. We threw away one batch of seven, run at a load of 157, in which servers lost their quorum before any link was capped.

## The cause

`ss -ti` showed a round trip of 245 ms, a window of 3 to 5 segments falling to 1, a timeout of 0.5 to 1.1 s, and 20 kB unsent. A link needs about
13 kB/s, and one segment for each round trip is 6. So fresh messages waited for seconds behind stale ones, and the ledger's lease is 0.9 s.
Our own 1 s limit on silence then tore links down, about ten times a run, but that followed the loss of quorum and did not cause it.

A backlog also makes TCP send full segments, and a queue that counts bytes is unfair to those. From tcpdump at both ends, with the fix running:

| IP packet, bytes | up to 80 | to 132 | to 200 | to 400 | over 800 |
|---|---|---|---|---|---|
| lost in a queue of bytes | 4% | 14% | 19% | 37% | 82% of 46 |
| lost in a queue of packets | 9% | 15% | 13% | 15% | 8% |

Routers have both kinds, so we measured both.

## Options

TCP's settings were tried on the old build, through `ip route` and sysctl. Each cell is availability, and the slowest alarm.

| | queue of bytes | queue of packets | 30% loss |
|---|---|---|---|
| as it was, with CUBIC | 20%, 17 s | 35%, 5.5 s | 4%, 16 s |
| BBR | 17%, 16 s | 86%, 1.7 s | 66%, 1.9 s |
| CUBIC, least timeout 10 ms, linear timeouts, quick acknowledgements | 12%, missed | 18%, 6.0 s | 66%, 1.7 s |
| those, and segments of 200 bytes | 11%, missed | 11%, missed | 0%, missed |
| the same with BBR | 21%, 15 s | 45%, 6.3 s | 10%, 8.2 s |
| **datagrams beside TCP** | **99.6%, 0.72 s** | **99.9%, 0.50 s** | **99.9%, 0.10 s** |

No setting comes close, and an unprivileged process often may not choose BBR. Small segments, our first guess, were worse: the window counts segments.

Not built, so these are arguments:

- *Dropping superseded messages before the socket* shortens the backlog, but one lost segment still holds up the rest for a timeout longer than half the lease.
- *Relaying through a third server* crosses the same full link.
- *DSCP marks* do nothing in a plain FIFO, and carriers may rewrite or police them. `SO_PRIORITY` acts on the sender's own queue, which was not the full one.
- *QUIC* needs packets of 1,200 bytes to connect, and would have replaced a released protocol.
- *UDP always* would fail behind today's firewalls, and would change healthy links.

## The detour

While a connection is repairing a loss, each message also goes as encrypted datagrams (`peers/detour`). The node already allowed for lost, repeated and
overtaken messages, so it did not change. The sender draws a key for each peer and puts it in its greeting, inside TLS. The key outlives the connection, because
on such a link TCP keeps breaking. A key derived from the fleet secret would need no handshake, but would let any server, even a retired one, speak as a member.

| case | before | after |
|---|---|---|
| a flood of 1,428-byte packets, 3 times each server's 30 Mbit/s, 50 ms of queue | 0%, missed | 99.95%, 0.35 s |
| 5% loss | 99.9%, 89 ms | 99.9%, 79 ms |
| 15% loss | 99.96%, 282 ms | 99.9%, 91 ms |
| 15% loss, with UDP blocked | | 99.96%, 293 ms |
| 50% loss | | 99.9%, 124 ms |
| 30% loss, with one server of the old release | | 99.95%, 143 ms |
| 64 regions flooded at once, 30% loss | | 99.3%, 257 ms |
| 64 regions flooded at once, queue of bytes | 24%, 5.9 s | 79%, 2.4 s |
| 15 servers and 64 regions, no loss: cores for the nodes' threads | 1.09 | 1.14, and no datagram |

The median alarm behind the queue of bytes is 460 ms, which is about the 75 ms of a free link and three crossings of a queue of 125 ms. While all links are strained, three
nodes' threads take 0.28 cores, not 0.11.

The constants, on the queue of bytes unless it says otherwise:

| change | result |
|---|---|
| no pacing | median 579 ms, not 456 |
| one copy, not three | the same median; at 30% loss the slowest alarm took 134 ms, not 87 |
| pieces of 76 or 1,200 bytes, not 160 | no clear change, since most messages are small anyway. With 64 regions at 30% loss, 1,200 gave a median of 261 ms, not 193, for a third less CPU |
| 4 or 2 datagrams a millisecond, not 16 | with 64 regions at 30% loss, the slowest alarm took 0.9 or 2.4 s, not 0.43 |

**A wrong guess.** The first trigger was any resent segment. With 15 servers on healthy links, the nodes' threads then took 1.31 cores, not 1.08: most connections
had resent once or twice, because an acknowledgement was late, and `ss` showed each as a duplicate. Now only the kernel's own state of repair starts a detour.

We also set `TCP_USER_TIMEOUT` to 5 s. Heartbeats can keep arriving while large segments are stuck, and such a connection would back off for minutes.

## What is still weak

- **Readers have only TCP.** Behind a link that is full towards the server they hold, as only their acknowledgements and requests cross it, though a few
  reads a run took over 1 s, and in some runs a reader that polls had not got the last verdicts when the drill ended. With 5, 15 and 30% lost each way, availability was 99.9, 97.8 and 0.4%. With a flood filling the link towards them it was 0, and alarms took up to 8 s. [Resending sooner](overload.md#readers-behind-a-lossy-link) has since helped.
- **A restart needs a handshake.** It took 1.7 s behind the flood, and 10.6 and 13.4 s in two runs behind the queue of bytes.
- **Many cells and many servers at once.** With 15 servers, 64 regions flooded and 30% loss, the first build of the detour gave 83% and 1.9 s, against 0% and 6.8 s, for 2.6 cores.
  Each peer then gets one datagram a millisecond.
- Nothing here ran on a real router.
