# A tracker that is short of time

## The problem

With [a cell on many cores](a-cell-on-many-cores.md), an outside storm generator still found wrong answers. Among carpets on 500 /24s, 2 of 12 large floods were never recorded.
Of 100,000 victims, 1,661 were never recorded, 8 were recorded twice, and 60,688 were still open 25 s after the storm.

We suspected a race between the shards, and found none by reading. Every cause was a rule that takes for granted that the tracker keeps up.

Each figure here is from one run on a virtual machine whose host was busy. The same run varied by a fifth, and by far more once it tipped into overload.
*Full size* gives each process its own cores, and the collector six. *Crowded* puts all processes on eight cores. The *model* is one tracker whose clock is advanced by the CPU time of the slowest of its six shards.

## The wrong answers

| symptom | cause | cure | its test, before and after |
|---|---|---|---|
| A large flood was never recorded | The last keys went to whichever sample came next, and the flood had few of its routers' samples | A key out of turn, for a host with twice the count of the last such key | No name; a name within 1 s |
| Victims were never recorded | A key was weighed as of the present, although its flood had stopped while it waited. After 10 s its samples became its baseline | A key that has waited is weighed as of its last sample, and before it learns | 892 of 2,000 named; all |
| Victims were recorded twice | A track that was behind tested thinned time by the routers' present weight, and took a gap for the end | Routers remember the weight that overload gave them | 969 of 2,000 ended falsely; none |
| Attacks stayed open | Testing one second of a thin flood costs 50 to 80 µs, so 100,000 need over five cores, and the arrears only grew | A shard that is behind takes an unbroken stretch in one step | See the last table |

Our first form of the key out of turn replaced the turns. A liar can raise any host's count, so it could have set a bar that no real flood reaches. The turns therefore stay.

## The time

| change | 500 /24s, crowded: median, last | large floods meanwhile, worst |
|---|---|---|
| None | 2.0 s, 3.3 s | never |
| Keys out of turn; shards are polled in short slices until the slowest is done; the fastest rise goes first, and not the largest | 1.6 s, 3.2 s; again 1.1 s, 2.4 s | 303 ms; 194 ms |
| A waiting block's hosts get no keys yet, and open floods give way to unnamed ones | 0.6 s, 1.4 s | 162 ms |

In the model the second row alone took the last /24 from 0.73 to 0.53 s. **The wrong guess** was that the model's gain would carry over. Real shards had three cores' worth between them, since they share the cores with the readers and wait for each other.
A late carpet then costs more: within 250 ms its hosts have earned keys, and those 100,000 keys cost as much as naming all the carpets.

| tried | result |
|---|---|
| mimalloc | 100,000 hosts in the model: 7.6 and 9.6 s in two runs, against about 8.5 s. No gain |
| mimalloc with huge pages | 5 s in the model. Crowded, it recorded 93,671 hosts against 30,632, before the cures above. But carpets were no quicker, page faults lost datagrams, and a calm collector took 202 MB against 73. Not taken |
| Huge pages by glibc's tunable | 65,000 hosts named in 4 s of the model, against 37,000. The model has one thread, and the daemon had shown no gain |
| Bursts of 512 datagrams of runs, and a window of 768 batches | Not taken, and not timed again. Short slices give several times as many bursts, and the old limits passed 9,200 victims in one second |
| 32 sockets in place of 8, for four times the buffer | 3.9% of IPFIX lost against 1.4%, side by side. The readers lacked CPU, which no buffer cures |
| No thinning of a lent key's first 64 samples, for [a full room](a-full-tracker.md) | 15 of 64 thin floods named against 7, and one false attack. Taken back |

Huge pages are the largest gain left. A storm's keys and logs span a gigabyte, and most of their cost is missed translations. An arena of huge pages for those alone would not swell a calm collector.

## A collector that returns

With 2,000 open floods, a collector's restart delayed its twin's new alarms by 250 ms, which 0.5.0 did not. We first blamed the order of the fold, in which the runs that it found again went before new victims.
Senders now take turns, but the slowest alarm stayed at 583 ms. The verdicts' times then showed one gap of 256 ms, and a profile showed a twin with no CPU to spare, of which telemetry took a quarter.
So runs on known victims get a quarter of a fold, and telemetry rests in proportion to its work. Those two were not timed apart.
