# A review of the tests that changed with the relay, and attempts to break two fixes

The tests that changed since `2b6370da` were read. The fixes for [floods that fit no block](floods-that-fit-no-block.md) and for [a rise on a few links](doubt-on-few-links.md) were then tried in the rig, on one seed unless it says otherwise.

## What broke, and is mended

**A flood that hops from host to host read clear.** Servers that start together are left out of a block with no name, since each is under its ceiling. So is a host that gets 15 times its ceiling for 50 ms, on the average of any window. A host now counts as a server only if it is under twice its ceiling between its first and its last sample.

Seconds of clear, of 18, in UDP to random hosts of a /16:

| packets a second, and stay | before servers were left out | with them left out | now |
|---|---|---|---|
| 6 million, 50 ms | 0.7 | 18 | 0.7 |
| 3 million, 50 ms | 2.3 | 18 | 2.3 |
| 6 million, 10 ms | 0 | 8.8 | 0.7 |
| 3 million, 20 ms | 1.4 | 15 | 10.8 |
| 2 million, 100 ms | 13.9 | 18 | 13.9 |

Our first form timed each router's samples apart. That is too noisy: 40 servers with 87% of their ceiling read unknown for 3 to 4 s in four scenes that had none. With one time for all routers they have none again. At 1 in 16,384 those servers read unknown for 14 s, with and without this change.

**A restart ended both sides of a range across an edge.** With 65% of its ceiling, a side that is handed over is not seen again, so it has no size, and only a side with a size sent notices. Each waited for the other. Both ended 15 s later, and the region read clear for 3 s. The fix's own tests had 80%, and an open attack needs 75%. An open carpet now always sends its notice.

**Four times the usual mix on a few links read clear,** for 11.7 s of 12, with nine links of 40 and f = 4. A witness reported its rise only while it passed the stricter test that a full score needs. That was meant to keep a draining backlog from an alarm, which such a rise can no longer raise. Every witness now reports its rise. On four seeds of `calm-trusting.toml`, regions read unknown for 0.67% of the time, where they had 0.66. With 3.4 times, witnesses still come and go, and each gap renews the clear's lease.

## What broke, and stays open

- A link's fall need not be a failover's. Once 2.4 million packets a second had left three links, a flood of 3 million on six others read clear. A liar's fall also lets one honest link's count, so liars can force that clear.
- A notice across an edge asks only for the same shape, and most UDP services have one shape. New DNS, NTP, QUIC and VPN services with 75% of their ceiling were named beside a carpet across the edge, and not one /24 further on. Within a /16 a fringe also needs a third of the carpet's density.
- A doubt over short UDP ends, but later than the manual said: after 12 hours for four times a link's packets, and 18 for eleven times. Only the usual mix had been tested.
- Behind flow caches of 1 s, 2 of 24 new servers with 75% of their ceiling were named, and all of 40 with 87%. With sFlow none was. We did not trace that.

## What held

- **Shards.** With four, the tests of ranges and of blocks with no name pass, and so do a crash, a lost disk and a side that stops. One test failed: sides with 80% and 35% of their limits got names. It fails with one shard too, on its second seed, so that is chance. Shards were polled in turn, and never side by side.
- **Crowds in a busy block.** 19 kinds of service rose by 150,000 and 500,000 packets a second on a /26, /28, /29 and /56 of busy blocks. None was named. The areas' gauges cost 3 s of unknown for a VPN, and 1 s for BitTorrent.
- A liar forges no side of an edge. Silent routers, lost or held exports, coarser sampling and maintenance pass for no fall.

## The tests

| change | finding |
|---|---|
| A /12 at 800,000 packets a second, in place of 600,000 | Looser. At 600,000 only 4 of its 16 blocks are named, although each has over half of its floor. That scene is a known bug again |
| Equal records | Exact in lockstep, but it compared only how many entrances there are. It now compares which, and the source ports, and 16 scenes hold. Their order, the loudest first, differs. Out of step it is looser: a wrong vector, date or size no longer fails it |
| Scattered /28s in place of hosts | The old scene now has the opposite test, on purpose. That hid the flood that hops |
| The fold's histories | Stricter on the whole, since thinned owners now owe alarms. An end may be dated up to 15 s early after such an owner's cut or lost disk, which is a known issue |
| Split cells and replays | A large cell's carpet has 20 ms more, and two ends 0.1 s. One case of a carpet that widens became a known bug. The count of pages for a wide carpet tested forwarding alone |
| The relay's holes | The scene now has one host, so thinning under loss is held only to 10%, and at one rate of loss |
| Links | The alarms that became doubts are those of the design. Such a test allows 1.3 s of clear after the onset, where an alarm had 0.16 |
| Bases | The deleted tests were of stamps and timing. The proxy's test is stricter |
| A port that is sampled in part | Half of its known bug became the expected answer. That is a true limit |

The deadline now needs a relayed group's owner not to be overloaded. That condition is new.

## Proposed limits

| proposal | result |
|---|---|
| An sFlow port that is sampled in part, with a reckoned pool | A limit. A wrong rate gives the same samples, pool and counters |
| Short UDP on two links and the liars of a small cell | A limit. The reports are those of a flood on as many honest links, which is owed an alarm |
| A busy host's neighbours | Refuted. At 1 in 128, the quiet /29 beside its own gave 100 samples a second for 30 s, and got no name. At 1 in 1,024, half of a carpet with 2.5 times its floor had none |
| A /12 under half of each /16's floor | Refuted. 400,000 SYNs a second raise an alarm on whole links within a second, so the samples suffice. No key is that wide |
| A crash in the first 7 s | Refuted. A flood that begins at 6 s is named if there is no crash, and the save at 5 s holds the calm before it. The successor does not go on from that |
| A zone that `apply` misses | Refuted. The revision survives in the operator's folder, and nothing retries it |
