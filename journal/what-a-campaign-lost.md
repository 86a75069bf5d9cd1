# What a campaign lost

**Problem.** After the speed work, [a campaign on separate machines](the-carrier-on-separate-machines.md) left 11 of 10,008 floods unrecorded, and ended five in mid-flood. [Another](a-campaign-at-the-controller.md) named hundreds of hosts 12 to 25 s late, and [a cold start](the-cost-of-a-calm-sample.md#decisions) named heavy carpets up to 1.2 s late. The guess was one new bug in what the tracker learns or skips. There were four causes, and the speed work only exposed the last.

## The 11 floods were under the floor without their loudest router

The generator splits a flood among its ten routers by their sizes, which are log-normal. A flood that draws a region's giant router has most of its 88,000 packets a second there. It is confirmed only if the others have the floor of 20,000.

| seed of the scenario | floods with under 16,400 packets a second beyond their loudest router |
|---|---|
| 1 | none; the least has 19,500 |
| 2 | **11, ten of them in one region**, with 8 to 17 samples a second |

That is what the two runs found. Their records are gone, so the victims' addresses were not compared. In virtual time, among 800 such floods on 60 very unequal routers, all with over 18,500 beyond their loudest were named, and hardly any with under 16,500. The others are reported as unconfirmed: one of them in 166 of its 172 searches. The harness does not read that list, so its judge now prints the rate beside each miss.

**Not taken:** confirming a flood whose other routers have half of the floor, if all together have the whole. One liar could then halve the floor.

**A wrong guess.** A reader saw each of 31 such floods listed for only 73 of 180 s, and the noise of the giant's few samples was blamed. A lower margin for a flood that is already listed gave 74 s, and was taken back. A status lists only 16 of a region. With six at once, each was listed for 170 s.

## Thin floods through coarse routers were ended in mid-flood

Two routers that sample 1 in 65,536 can carry nine tenths of a flood, and give one sample a second between them. The others give four, and have under half of the floor. The end test took a sample's weight from the last second in which it saw the flood, which often had only the fine routers' samples. It then expected 12 samples a second of a flood that gives 5, and ruled that out. Two other places made the same mistake:

- A flood had "lost its bulk", which cuts the calm that it needs, when the coarse routers merely had no sample for 2 s. Their absence must now be beyond chance.
- After a gap in the exports, a new run took the median router's weight.

The weight is now at least the mean of the last 64 samples. Of 800 floods of three minutes, these were recorded more than once:

| exports | before | with the mean weight, and the test of the bulk | and after gaps too |
|---|---|---|---|
| whole | 39 | 0 | 0 |
| a fifth lost at random | 95 | 2 | 0 |
| all lost for 0.27 s in every 1.37 s | 95 | 76 | 0 |

**The cost:** such a flood now needs the calm that its samples really call for, which the formula puts at some 7 s in place of 2. Nothing changes where routers sample alike. At first a carpet's mean began with its block's thinned samples, which made a thin one's end late.

## A tracker that was behind weighed a /16 for each host

A host asks the blocks around it before it is named, so that no part of a carpet goes before the whole. A block answers if it has news, and one that is close to a name has news after a few samples. Once a weighing of the /16 takes longer than those take to come, every host finds news. The tracker then names one host for each weighing of a /16, and the logs of the waiting hosts make that dearer. This is why the same run was either prompt or 20 s late.

While a shard is behind, a block that has yielded over two victims is now asked only when its samples have grown by half. It still has its own turns, and a shard that keeps up decides as before.

| 2,000 hosts in three /17s, which begin within 4 s | before | after |
|---|---|---|
| Share of the weighing that went to blocks which hosts asked, 5 to 10 s in, on a quarter of a core | 88% | 36% |
| Median and last name, on a quarter of a core | 40 s; 46 s | 4.6 s; 10.6 s |
| The same with enough time | 2.6 s; 5.4 s | the same |
| The same on a tenth of a core | half were never named | **the same** |
| The test: 1,000 hosts, with one poll in 80 ms | 16 s | 3 s |

The quarter and the tenth are a model, whose clock moves by four or ten times the tracker's CPU time. On a tenth, one turn lasts over 2.4 s. A block's rise is then over between two turns, which probably wipes its count of victims.

On real processes, with the whole cluster and its routers on three cores of a busy machine, the slowest customer's rules came after 20.1 s before and 1.8 s after, in one run each. On two cores, both runs with the cure were void, since the simulated routers stalled.

A few hosts also waited for up to 19 s for their /24. Its shortest window found a few samples of several hosts undecided, and the longest window, which had decided, lent that doubt its own 4.8 s.

## A cold block took its own handshakes for a carpet

A heavy carpet on a /24 makes its /16 pass the rule. The tree of names sets the /24 aside, and names the rest. With no baseline, the rest was the /16's calm SYNs, which are over its floor and evenly spread. So the /24 waited for the /16, and **the /16 was often named and stayed open**. Before the excuses for cold keys, a cold block had always risen long ago and was seldom asked in time, which probably hid this.

What the densest names leave must now outnumber the samples that the block's other traffic explains at routers with no baseline. Of 120 carpets of 25 million packets a second, in ten cold starts:

| | named after over 0.2 s | wrong wider names |
|---|---|---|
| before | 14 | 8 |
| after | 0 | 0 |

Taking those samples off in the first round too was not tried, since that would raise what any cold carpet needs.
