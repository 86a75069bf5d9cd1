# What a stream costs

## The problem

[On the carrier](where-the-time-goes.md), the slowest reader had a large flood 1.6 to 2.5 s after the hubs did, when a campaign began. The hubs' hosts had no idle core then, and the kernel took as much of them as all computing.

## Method

`lab/blackbox/fanout.py` has the carrier's nine servers, two hubs and forty readers in network namespaces, with an MTU of 1,500 and the same round trips. A campaign on 10,000 victims begins, then 2% of all packets are lost, and then a zone is cut off for 12 s. Each hub shares one core with two readers and with the process that carries its packets. A verdict's delay counts from its first reader, so the limit for every reader is 160 ms. The machine was busy with builds.

**It does not show the carrier's seconds.** Its cores are faster, its campaign has a quarter of the verdicts, and its packets cost less than a tunnel's. What it shows is the work.

## What a verdict cost

| | before | now |
|---|---|---|
| Packets for each segment of an event, to a reader 160 ms away | 9: TCP's two, six copies in datagrams, and their acknowledgement | 2 |
| The same, 10 ms away | 5 or 6 | 2 |
| `watch --json`: writes for a verdict of 300 KB | 300, each of which woke the program at the pipe's other end | 1 |
| TLS: writes for the same, not compressed | 75 | 10 |
| Requests with which each reader looked for a restore | 10 every 2 s at a hub. Each made the hub ask up to nine servers, and each of those its quorum | The same, but only after a new connection |
| A stream that a burst has put 500 ms behind | Three round trips to connect again, and the same verdicts from a small window | It has 2 s to catch up |
| Comments after a verdict, to a distant browser | 10 | 10 on a path that loses packets, and otherwise none |

**Copies** were most of the packets, on paths that lost none. Their number now follows the share of segments that TCP has resent, so that one piece in 100,000 is lost with all its copies: three at 2%, and five at 10%. The first loss on a sound path has no copy, and the reader's other stream covers for it. A chunk that must wait for TCP's window keeps one copy. Otherwise a burst would lose the 38 KB a round trip that copies add to slow start.

**A restore** restarts the servers, and a server ends any stream whose cursor is not of its history. So a stream that goes on proves what the requests did.

## What it gained

Old and new ran in turn, once each with a campaign that is named over some 4 s, and once with a sharper one. The changes were not timed one by one. This is before the change to comments, and before the knocks below.

| | before | after |
|---|---|---|
| A hub's packets out a second: calm | 1,387; 1,410 | 343; 339 |
| in the campaign's first 5 s | 6,304; 5,983 | 1,031; 1,099 |
| later in the campaign | 2,580; 2,727 | 526; 530 |
| at 2% loss | 2,153; 1,918 | 1,065; 854 |
| A hub's CPU, ms a second: calm | 134; 122 | 67; 58 |
| in the campaign's first 5 s | 333; 307 | 225; 207 |
| A server's, later in the campaign | 291; 260 | 244; 248 |
| The zone's slowest reader at p99, ms: the first 5 s | 29; 21 | 17; 17 |
| later in the campaign | 28; 15 | 12; 12 |
| Every reader at p99, ms: the first 5 s | 289; 389 | 217; 289 |
| later in the campaign | 230; 199 | 187; 200 |
| at 2% loss, which is **worse** | 177; 174 | 226; 233 |
| as the cut heals | 1,688; 1,290 | 1,341; 1,448 |

**The cost is the first moments of loss.** At 10%, the worst verdict of the first 2 s took 366 ms to reach every reader, where it had taken 190. After that the p99 was 203, against 198. That is one run of each. A copy for every chunk on long paths would cure it, for twice their packets.

In that run of the last code, on a busier machine, a hub sent 1,704 packets a second in the campaign's first 5 s, and 940 later. The likely cause is that TCP resends what a starved reader acknowledges late, which counts as loss.

## A heal

A reader noticed the end of a cut by a SYN that TCP repeats once a second. After a server has been silent, a reader now opens an empty connection every 200 ms until one is answered. A slow server's kernel answers the first, so unlike overlapping requests this adds nothing to its load.

**It showed no gain here:** 1,297 ms in one run, against 1,341 to 1,448 in three without it, and 1,290 to 1,734 for the old code. It saves at most the 800 ms by which a SYN can be late, and costs a round trip.

## What stands in the way

- **A heal** still takes the handshakes, and then slow start for all that was missed, since a stream is in order.
- **Compression** is a quarter of a hub's CPU in the campaign's first seconds, for eleven streams, and 3.5% of a server's. Compressing each verdict once would lose the 4.6 KB of `targets` that each repeats. Sharing only the large ones would end each stream's frame, and its window with it. We estimate 15% of the hub's CPU for more packets, and did not build it.
- A zone's three servers each send a hub the same slots. The zones' threads take 38% of its CPU then.

## Wrong guesses

- We expected TCP's slow start. But the carrier's slowest readers stood on the hubs' own hosts, and a reader 10 ms away had the same verdicts a second sooner. They were runnable for half of each second, and ran for a tenth.
- The first runs here had delays of 17 s. The machine's builds had taken the cores, although they ran at idle priority: Linux shares the CPU between sessions first.
