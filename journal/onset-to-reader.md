# Each millisecond from onset to reader

**The problem.** From counters, alarms came 15 ms later than in 0.3.0: a median of 88 ms against 73 on one VM of 8 cores, with 10,000 vantages and a quarter lying.
We played the same floods in virtual time, where sockets and the ledger cost nothing, and took the difference for those.

## From counters

A cell of 1,250, whose links count in slots of 10 ms. The totals are measured. The parts of the virtual time are worked out from the rules.

| | by victim | by whole links |
|---|---|---|
| a burst must be over | 55 | 50 |
| the first slot ends, at enough routers | 7 | 5 |
| a slot that began after the burst ends, at enough routers | 15 | 10 |
| the sender weighs a key every 2 ms, and again when it expects it to be ripe | 3 | |
| **in virtual time** | **80** | **65** |
| sending, judging, the commit and the slowest of 41 readers | 8 | 6 |
| **on real processes** | **88** | **71** |

The victim must stand without the 312 loudest routers at both ends of its time, and a vantage describes few of its packets. Whole links knew sooner, but lost that twice:

- **The judge held the alarm back for 40 ms,** since a verdict with no victim used up the region's tick. That reason had gone: the node lets a first victim follow such an alarm at once.
  Cells that tolerate over 24 liars now wait for nothing. That replaces the exception for split cells.
- **A page with a new witness went at once, and then every 8 ms.** A cell's witnesses come over 10 ms, so the quorum waited for the second turn. A page now goes whenever a twelfth of it is new.
  With whole links alone, the two changes took the slowest alarm in a cell of 100 from 113 to 67 ms, of which the wait was 40.

With servers failing at the onset, over 64 floods:

| | alarm: median, slowest | victim named: median, slowest |
|---|---|---|
| before | 87, 106 ms | 91, 106 ms |
| after | 70, 80 ms | 86, 101 ms |

**The price** is an attack with no victim, which the victim's replaces: it was open for 80 ms at the median. The controller does nothing for it, and Alertmanager has one alert for the region as before,
but the list of past attacks shows both. So cells with few liars keep the wait. There the victim is seldom far behind.

| option | why not |
|---|---|
| No wait in any cell | Most operators tolerate one liar. They would get two records of a flood, for a few milliseconds. Across sites the victim would wait behind the alarm's commit (argued) |
| Let whole links vouch that a victim's flood has outlasted a burst | A burst on one host, beside a flood on another, would be named |
| Finer slots in the generator | It would save up to 15 ms in the drill, and nothing for any user |

## From sFlow

Floods of 10 to 40 Gbit/s on guards of four, one of which hides them. The same datagrams gave a median of 66 ms in a replay (96 floods, the slowest 88) and 72 ms on real processes, with a server or
a collector killed at each onset (32 floods, the slowest 93). In seven floods that we compared, real processes added 5 to 10 ms.

| | ms | how we know |
|---|---|---|
| a burst must be over | 51 | the promise |
| room for jitter in the burst's delivery | 4 to 6 | replay without it |
| the first datagram fills, and one that began after the burst does: two intervals, of 1 to 8 ms | 7 at the median, 20 at worst | the remainder |
| a thirty-second of the samples at each end may be strays | 1.2 | replay without it |
| weighing every 2 ms, not every 1 | 0.6 | replay |
| waiting until the flood is expected to be ripe, not weighing throughout | 0.4; 1.3 at p90 | replay |
| gathering at the collector and the judge, the commit, and the reader | 6 | real less virtual |

So the tail is the routers' own: the slowest floods give 500 to 900 samples a second at each. What is ours to remove comes to 2 ms, and each part of it costs work in every flood or a guard
against false alarms. We changed none. A sample's place in its datagram could date it more closely, but only if the datagram left because it was full, which nothing in it says.
