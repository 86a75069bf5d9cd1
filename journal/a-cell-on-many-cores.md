# What a sample costs, and one cell on many cores

## The problem

The tracker was to cost no more than 0.5.0's detection, and to be no slower. A calm carrier took 6.9 cores and 3.4 GB, against 4.2 and 1.6. Drills were up to 5 ms slower.
One thread read each cell and one weighed it, so a storm on 500 /24s left 313 of them unrecorded, and 39% of 6 million sFlow samples a second were lost.

Every figure here is from one run, unless it says otherwise. Few changes were timed by themselves.

## The milliseconds

In virtual time we printed each weighing of a flood that lacked only time.

| cause | cure | median: before, after, 0.5.0 |
|---|---|---|
| It was weighed every 4 ms in vain, and then rested through its proof | It is weighed at a sample that can prove it | `host-targets` 76, 73.5, 74 ms; `many-regions` 78, 76, 76 |
| A router's trickle was counted in samples, and one at its limit sends few | It is counted by weight | `kinds-in-small-cells` 79, 78, 74, together with the first |
| A sender held news back by the size of the flood before | It forgets that flood after a gap | the same: 78, 75, 74 |

Real drills were still 5 ms slower, although one of them took 66 ms in virtual time with both releases. The generator sent its pages on the thread that also weighed, so a page that was due waited for a weighing.
With a thread for sending, the median and p99 were 71 and 74 ms against 70 and 72, and in a second run 72 and 76 against 70 and 74. The generators' lag was about 1 ms at p99 in both releases.
Those runs were on a quieter machine, with no control. **The rest is not traced.** Across sites it is more: 124 and 188 ms against 117 and 170. Under junk it is 71 and 79 against 70 and 75, and there the generator still lags 23 ms against 2.

## Calm

One region of the carrier sent 280,000 samples a second to one collector, which was measured from its 25th to its 35th second. The machine was busy, and 0.5.0 itself took 0.21 to 0.29 cores, so each row gives the ratio to a run of it at the same time.

| change | CPU | MB, against 104 |
|---|---|---|
| none | 1.7 times | 218 |
| Readers thin the samples; counters of 8 bytes, sized by the chance of a false pick; logged samples of 24 bytes; a loud router's baseline cancels its own samples; snapshots held encoded | 1.6 | 115 |
| No prefetch of an empty list; one cache line of a router for learning | 1.6, under the profiler | 114 |
| Sockets read every 10 ms in place of 4, as a trial | 1.2 | 116 |
| As shipped: every 9 ms, unless a key is rising quickly | 1.3; at 60 s, 1.0 | 92 |

The last row was taken on three overloaded cores, and is the least sure. **CPU is not shown to equal 0.5.0's.** Saving fell from 0.025 cores to under 0.01.

The roofline is memory's latency. A dependent miss took 170 to 210 ns there. Three cache lines of a random key took 80 to 95 ns when fetched ahead, and 35 to 40 in huge pages.
A sample's visit to one key takes roughly 240 ns. The kernel takes 2 µs for each datagram, which is a third of 0.5.0's whole cost.

| tried | result |
|---|---|
| Huge pages, by glibc's tunables | Nothing beyond the noise. With mimalloc's, clearing them took a fifth of a storm's first seconds |
| mimalloc | 30 MB more in calm. It ended 20,000 attacks about twice as fast, since glibc spent a third of that time on growing lists. We sized the hottest lists instead, which was not timed |
| Correcting the rate of a young counter upwards | A flood on a service that had no room was missed. Taken back |

## Threads

Each router has a lock of its own, so any reader decodes and thins for any cell. A watermark or a link page waits for the batches in hand.
A tracker has a shard for each core, by /16. In calm one thread polls them all, and in a storm they are polled side by side.

| one cell on 6 cores | before | after |
|---|---|---|
| 6 million sFlow samples a second: lost | 39%, on 2.5 cores | 1.3%, on 4.2; 7% in the third second |
| 12 million of IPFIX: lost | not run | 3.5%, on 4.2 cores; 34% in the third second |
| 500 /24s: recorded | 187 | all, within 2.8 s |
| Eight large floods among those | within 1.9 s | **three never recorded** |

The /24s had been lost since a block's weighing cost more the longer it waited, and was charged up to 64 times its work. A flooded block is now weighed on a stride of its samples.

The three floods were probably refused room. The carpets' 128,000 hosts ask for keys, and each shard gave the reserve for victims out at the whole cell's pace. A small test showed such a delay, and passes since that was fixed. The storm still lost them, until [keys were given out of turn](a-tracker-short-of-time.md).

What is left: readers take any lane, so a router's state moves between cores, and they lose datagrams while two cores are idle. A sample of an unnamed flood takes over 1 µs, since it goes into four logs.
We did not build the other design, in which one shard has only its weighings spread. It would suit a storm within one /16.

## What other dice showed

The rig's collectors have one shard. With three, some tests failed, so we ran three of them with six seeds for the collector's dice.

| false attack | one shard | three |
|---|---|---|
| A burst of 50 ms after a trickle of its kind | 3 of 6 | 5 of 6 |
| A large upload | 1 of 6 | 1 of 6 |
| A service after a new list and a silence | 1 of 6 | 1 of 6 |

So those are faults of the rule, which one fixed seed had hidden. Whether the first is older than the changes above is not known.
