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
| Attacks stayed open | Testing one second of a thin flood costs 50 to 80 µs, so 100,000 need over five cores, and the arrears only grew | A shard that is behind takes an unbroken stretch in one step | None for its time; see below |
| Victims were recorded twice, once floods were sought at their start | The time since then was tested on what an overfull log had kept | A lull that begins in such time needs the longest calm | 46 of 2,000 ended falsely; none |

**The late ends are eased, and not cured.** A stretch first counted as unbroken only if each of its seconds showed the flood, which thinned samples seldom allow. At full size, while the host took away much CPU, all 100,000 were then recorded once, but 87,017 stayed open.
The slots now grow with the thinning. In the model with four shards, 53,000 had been open after 25 s. Afterwards one run had ended all by 20 s, and a slower one still had 3,000 open at 22 s.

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

## The targets that are missed

The figures are at full size. *Before* is the code that this entry starts from. *Midway* lacks the last form of the long steps, the two last cures for a returning collector, and the readers' own cores.
The rooflines are the measured costs of today's steps, added up. They say what perfect scheduling would give, and not what the best algorithm would.

### Carpets on 500 /24s within 300 ms

They took 1.9 s before and 2.6 s midway, when the median was 0.8 s. So the gain on crowded cores is not confirmed. Large floods among them went from 768 to 154 ms.

The samples suffice after 60 ms. A /24 costs 0.9 ms to weigh and begin, and its /20 another 0.5 ms. Its samples cost 0.6 µs each until then, since each goes into three logs. That is 1 s of CPU, or some 260 ms on five free cores, and the /16s add 0.2 s of CPU in vain.
The profile of the model is flat: counting has 12%, the tree of names and its tallies about 8%, the allocator 7%, and clearing claimed samples 5%. Each weighing sorts its samples again for each window.
Only a design that names a /16's carpets in one pass could leave any room. We did not build it, since it would change which baseline decides a name.

### 100,000 hosts within 5 s, and a new flood within 200 ms

Midway the last host took 24 s, and a new flood 297 ms at the median and 528 at worst, against 301 at worst before. No region read unknown, and a server took 0.84 cores. At half size, with three cores for the collector, all 50,000 took 12 s.

A host costs 20 to 200 µs to weigh, rising with its wait, and 25 µs to begin. An unnamed sample costs 0.9 µs and a named one 0.5, which is 0.9 to 1.6 cores. The readers take one more. That allows about 5 s on six cores with no waiting, and the model gave 8.
Its profile has 28% in counting, nearly all of that cache misses, 17% in the allocator, and 5% in the tallies of /16s. Keeping all these floods up to date takes more cores than there are, so their sizes and ends run seconds behind.
[The servers](servers-in-a-campaign.md) can take under 29,000 victims a second, which is 3.4 s by itself. Writing a whole outbox also holds its lock, which we did not time.

### Normal within 3 s of an overload

The carpets ended within 3 s. For 100,000 hosts an end needs 2 s of calm, or up to 8 s of thinned samples, and about 450 µs with its arrears. That is 45 s of CPU, and the servers need 7 s for the folds. Four fifths of that profile is the step of the test.
Tallies by router and bin do not shrink a flood with 17 samples a second through 1,250 routers. A running sum for each track would, but the trimming needs each router's own.

### 10,000 hosts

Before, all were named in 2.0 s, and a large new flood within 138 ms, which meets both targets. On crowded cores those were 3.8 s and 286 ms. In the model, weighing /16s in vain took 2.2 of the first second's 3.4 s of CPU.
Routes reached a webhook 957 ms after their verdicts, at p99. Each costs [245 µs](controller-follows-changes.md), so two cores need 1.2 s for all. No run had a server or collector die among 10,000 victims.

### 6 million sFlow samples a second, or 12 million of IPFIX, with no loss

Before, 1.7% and 9.5% were lost. Each of a cell's some 200 link pages a second halted all its readers. Midway, without that, IPFIX lost 1.4%, and the run of sFlow was void.

All of that loss was in the cold start. From the 40th second on, 12 million records a second took 3.3 cores and none was lost. That is 275 ns each, so six cores could take about 20 million.
Until then every busy block has risen, and up to half of the datagrams were lost. In a profile of such a start, weighing had 65% of the CPU, and the readers had to share their cores with it.
A weigher now wakes one helper fewer for each reader that is at work. **That was not measured.**

### A calm carrier in 2.5 cores and 1 GB

It took 6.0 cores and 2.6 GB, at a p99 of 129 ms. We changed nothing for it, and did not run the 5,000 unequal routers.

Two copies of 2.3 million samples a second take the kernel 1.2 cores, at 2 µs a datagram. [Decoding](collector-speed.md) and four visits to keys by a quarter of the samples bring that to about 2.8, so the target lies under this design's roofline.
In a profile of one calm cell with 458,000 samples a second, the weigher had 57%, the reader 28%, and saving and depositing baselines 14%. The kernel had 23% of all, and counting 22%. [The earlier entry](a-cell-on-many-cores.md#calm) lists what was tried.

### From the deciding datagram to the reader within 20 ms, in a campaign

This was not timed by itself. The sample waits for the rest of one turn and the whole of the next. Among 100,000 hosts a turn took about 18 ms in the model, where it had taken 35. Its floor is the weighing of one /16, which takes 4 to 8 ms and cannot be interrupted.
