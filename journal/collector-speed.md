# A collector's speed

**Problem.** A carrier of 10,000 routers sends 2.3 million samples a second, each twice. We wanted that on 3 cores, and one core to take twice what
FastNetMon takes. It took 3.6 to 4.4 cores, and a collector with no saved normals lost datagrams for 20 s at a quarter of that load.

## Method

`experiments/collector`, last in 0.6.0, builds `collector-speed`, which reads a dump as `lab/replay` does. Ours had one region of 1,250 routers, from the outside checker.

| command | what it does |
|---|---|
| `memory DIR` | Runs the collector's cells in virtual time. Its digest of all pages and normals shows whether a change altered any result |
| `send DIR ROSTER PORT` | Plays copies of the region over loopback, each with its own routers and destinations |
| `sink PORT` | Receives as a collector does, and does nothing else |
| `structures DIR` | Compares two structures for finding victims |

Figures are from one VM of 8 cores (AMD EPYC), at 560,000 samples a second, unless they say otherwise. It has no hardware counters, so profiles are by time and misses are counted
from the code. **The same program varied by a quarter from one minute to the next,** so pairs ran at the same moment where they could.

## The roofline

| for each sample | count | floor | now |
|---|---|---|---|
| The kernel's copy and release of a datagram of six | 1/6 | 170 ns, in `sink` at 4.4 million a second; 210 at 2.2 million | 270 to 320 |
| Wake-ups and system calls | 1/2,200 and about 1/200 | in the above | |
| Decoding | | 40 ns, with all in the cache | 75 |
| Its router's state | 1/6 of some 30 lines, in 4 pages | not measured | 65 |
| Classes, thinning and the link's counts | | not measured | 45 |
| Counters and logs | 0.68 keys, and about 1.3 lines that miss | 30 ns, in `structures` | 150 |
| Folding, reports and saving | | not measured | about 100, as the rest |

So one core of this machine could take about 3 million a second, and takes 1.2 to 1.7 million in calm. The kernel alone is 1.0 to 1.5 cores of the carrier.
All of it runs at half its speed in `memory`, decoding included, which touches no cold data. We did not find out why: a shared host core is our guess.

## What each change gained

| change | before | after |
|---|---|---|
| Prefetch instructions for counters, logs and gauges. Same digest | 417, 428 ns in `memory`; 400 and 344 later | 255, 234; 335 later |
| Folding sorts numbers, not entries, and once less | | within the noise |
| A limit on the folding in one poll | longest step 16 to 31 ms, every 6.4 s | 1 to 3 ms |
| Those three, and NetFlow's state out of line, with real sockets | 0.57, 0.56 cores | 0.51, 0.50 |
| Sweeps 2 ms apart, not 1 | 0.51, 0.50 | 0.49, 0.50 |
| 4 ms apart, and 1 ms while a flood lacks only time | 0.51 | 0.47 |
| Eight lanes on one core too, **with** reading first when behind and cheaper cold weighing | 145,000 datagrams lost while cold, and some 400 a second after | none |
| A cold key's empty rows are dropped, and a table that fails with no normal is not built again | | 30% off the cold period, in a profile on a busy machine |
| A cold block's two long windows are weighed once in their length | | about a third more, likewise |
| A cold key wakes from the floor, [against a false clear](clear-in-a-flood.md) | | costs a fifth of it again |
| Huge pages for the heap, tried again | 0.51 | 0.52, and a fifth more memory. Not kept |

The cold period now takes about twice the calm's CPU, where it took two to three times.

- We had thought that reading a line early overlaps its miss with the next. It did not: each read waited behind a mispredicted branch. A hash table that lets a slot be fetched ahead had to be our own.
- What is left of that loop is time spent on the prefetch instructions themselves, probably in walks of nested page tables.
- Dropping empty rows for every key broke a test with a liar: sizes were trimmed by a third of the rows that were left. The count is now taken first.
- Waking cold keys from the floor tripled a rare unconfirmed claim, on a block whose first normal rested on 1.6 s of samples. A normal is now doubted by its own age.

## The carrier

On a VM of 32 cores, with 16 floods in each run unless it says 88. Runs in which the host kept the VM waiting are left out.

| | cores in all | of which servers | MB | median | slowest |
|---|---|---|---|---|---|
| Before, one run | 3.61 | 0.20 | 1,380 | 85 ms | 122 ms |
| After, three runs on another VM | 3.25 to 3.37 | 0.16 | 1,350 | 84 to 85 ms | 119 to 122 ms |
| After, three runs of 88 floods and 8 kills, on a third VM | 3.39 to 3.73 | 0.17 | 1,340 | 84 ms | 138 to 140 ms |

**That misses 3 cores by a tenth to a quarter,** and the gain is within what these VMs differ by. What is left has no peak: the kernel has a third, the counters and logs a fifth, and nothing else over 6%. Side by side on 2,500 routers, the collector went from 0.58 cores to 0.46.
Not tried: classes from a table without branches (about 3%, estimated), a save that allocates less (3%), and io_uring (4%).

**Its slowest alarms are not the collector's.** Those floods give a guard's router 100 to 160 samples a second, so it fills a datagram in some 20 ms. The rule needs one datagram that ends, 50 ms, and then
another that begins. With no sockets and no ledger, 80 such floods took 76 to 129 ms. Weighing at every poll gained 3 ms, which we kept by weighing each new sample once a flood may be ripe.

## Against FastNetMon

Debian's 1.2.4, with connection tracking, bans and thresholds off, and a default socket buffer of 8 MB. The same stream went to each, in steps of routers.

| most samples a second | with no loss | the next step, and what it lost |
|---|---|---|
| Floodwatch on one core, once warm | 990,000, in both runs | 1,120,000: up to 2% in four runs, and none in one |
| The same, in its first 20 s with no saved normals | 560,000 | 840,000: none in two runs, 0.03% in a third |
| FastNetMon on one core, with the IPv6 prefixes left out of its list | 334,000, in both runs | 400,000: 0.4 and 1.4% |
| The same, on as many cores as it liked | 555,000, on 0.96 cores | 832,000: 0.01%, on 1.6 cores |
| FastNetMon on one core, with all prefixes | 45,000 | 90,000: 4% |

Its cost is mostly in scanning every host once a second, so it does far better on a small network. Each region here has 520,000 IPv4 hosts, and as many in IPv6.

## 200,000 prefixes and 20,000 guards

Every /24 and /48 with traffic was listed with its own guard, and the rest were idle. Against 32 prefixes and 16 guards, side by side:

| | few | many |
|---|---|---|
| Collector, cores | 0.41, 0.45, 0.46 | 0.41, 0.42, 0.42 |
| Three servers, cores | 0.089, 0.109, 0.100 | 0.124, 0.124, 0.126 |
| Memory of the collector, and of the servers | 170 and 60 MB | 460 and 250 MB |

Together that is 7% more, 4% less and 2% less. The servers alone take 14 to 39% more, and we did not profile why. A listed /24 has no wider block to count, which pays for the search. That reads 4 bytes for each IPv4 range, where it read 32.

## Two structures for finding victims

Both got the same 0.68 keys for each sample, in a bare loop. The loser was not joined to the rule.

| | ns a sample | MB | keys picked | ns to read a picked key's sample | with a liar's 100,000 new addresses a second |
|---|---|---|---|---|---|
| **Shared counters, and a log for each picked key** | 30 | 51 | 13,300 | 4 | 43 ns, 88 MB |
| An exact table, and one chained log of all samples | 78 | 146 | 6,500 | 216 | 233 ns, 234 MB |

The exact table picks nothing by collision, and has the samples from before a pick. But a test walks its chain a miss at a time, so weighing 2,000 samples would begin with 0.4 ms of waiting.
And its size is the liar's to choose. It has no prefetch, which might have halved its first figure.
