# The figures of 0.9

Release builds of a1ee517f, which is 0.8.0, and of c602a11f ran in turn on an idle virtual machine of 32 cores, three times each. Each pair had a fresh seed, but for the drills, which have their own. The drill of 4,000 vantages ran beside the storm, on other cores. The host withheld 11 to 82 s of CPU in each run of five minutes. [The carrier](where-the-time-goes.md) has its own page.

| | 0.8.0 | now | target |
|---|---|---|---|
| 4,000 vantages at a distance, on 8 cores: p99, ms | 229, 217, 225 | 190, 195, 217 | 240 |
| the same: promises held | twice | each time | |
| 100,000 vantages: median, ms | 199, 396, 366 | 232, 220, 179 | |
| the same: p99, ms | never, never, never | **1,617, 1,194, 889** | 160 |
| the same: available | 91.8, 68.9, 82.9% | **91.1, 90.0, 95.1%** | |
| the same: the generator's lag, s | 8.9, 14.5, 12.6 | 6.8, 11.3, 6.7 | |
| 10,000 hosts: the last name, s | 1.58, 1.41, 1.52 | 1.57, 1.44, 1.51 | 3 |
| the same: the slowest large flood, ms | 96, 106, 95 | 86, 113, 87 | 160 |
| the same: from verdict to webhook, p99, ms | 656, 584, 553 | **670, 753, 557** | 100 |
| A warm sample, ns | 978, 960, 924 | **962, 906, 922** | about 620 |
| A cold sample, ns | 1,055, 1,171, 1,178 | 1,090, 1,222, 1,040 | |
| That collector's memory, MB | 259, 248, 247 | 222, 218, 218 | |

**A sample and the webhook gained nothing beyond the noise.** The gains that [reading](reading-in-long-sweeps.md) and [the tracker](a-calm-samples-cache-lines.md) showed on a busy machine do not show in this check. Encryption and the owners' claims came at the same time, and we did not part their costs from those gains here.

The storm on 100,000 hosts did not start in those runs, probably since we gave it a port of another check. It ran once each on another idle machine:

| | 0.8.0 | now | target |
|---|---|---|---|
| Half named; the last, s | 13.3; 27.6 | 8.0; **20.1** | 5 |
| Large floods: the median; the slowest, ms | 404; 667 | 134; **262** | 200 |
| Datagrams lost | 0.18% | **1.6%** | 0.1% |

So the 10 s that 0.8.0 published were of a faster host, and [the 30 s seen since](no-shard-waits.md) were no regression. The loss is one: the collector fills its six cores, and its shards no longer leave the readers any.

Not measured with this code: the whole carrier on one machine, the mixes of floods and of harmless traffic on real processes, FastNetMon, and forty pages on an idle machine.

## What stands in the way

| target | what | the measurement |
|---|---|---|
| 160 ms on the carrier | Commits that meet a slot or a busy server | [Its table](where-the-time-goes.md#what-stands-in-the-way-of-160-ms) |
| 100,000 vantages on 32 cores | The drill needs more cores than it has. Once its generator is a second behind, [it stays there](what-split-cells-cost.md#what-stands-in-the-way) | In a failing run, the generator, the readers and the nodes took half of the CPU, and the weighers 30%. Finding each cell's collectors took another 6%, and no longer does |
| The webhook | [A connection for each route](the-controllers-turn.md#what-stands-in-the-way) | 100 µs a request, two thirds of it in the kernel |
| 100,000 hosts | [Naming takes more CPU than the collector has](no-shard-waits.md#what-stands-in-the-way) | 5.2 to 5.9 of its six cores, until the last name |
| A sample | [The tracker](a-calm-samples-cache-lines.md) and [the reader](reading-in-long-sweeps.md) | A bare loop takes 245 to 300 ns of the 620 |
