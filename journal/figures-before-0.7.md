# The figures of 0.4.0 and 0.5.0

These were the manual's pages on performance and evaluation until 0.7.0. They measure detection by claims, which is gone, as is `routers evaluate`. They stay here for their methods, and for what nobody has measured since. [What 0.7 costs](what-0.7-costs.md) has the newer figures.

## Performance

Figures are of release builds on AMD EPYC virtual machines, and of one run each unless a section says otherwise. Such machines differ in speed by up to half.
**Time to alarm** runs from a flood's true onset until the slowest reader has the durable verdict. All traffic is simulated.

### From sFlow

These come from a checker that shares no code with Floodwatch, and is not in this repository. Its simulated routers send sFlow over loopback to real collectors and three real
servers, on a VM of 8 cores, and it reads the API as a client does. [Evaluation](#evaluation) has figures that this repository can reproduce.
None of those runs showed a wrong verdict. Three of them were harmless crowds, downloads and reroutes, with liars forging floods.

#### Abrupt floods

In each workload routers stand in guards of four, and a quarter of them hide the flood. The deadline is 160 ms.

| workload | caught | median | p99 |
|---|---|---|---|
| **10 to 40 Gbit/s, with a server or a collector killed at each onset.** Three seeds | 96 of 96 | 70 to 73 ms | 81 to 93 ms |
| Victims that come and go beside a long flood | 41 of 41 | 71 ms | 108 ms |
| 40 new victims a second in one region | 600 of 600 | 90 ms | 121 ms |
| A carrier: 10,000 routers and 2.3 million samples a second, each sent twice, with eight kills. Three runs, on 32 cores | 264 of 264 | 84 ms | 138 to 140 ms |
| The flooded routers lose up to 90% of their samples, and send 1,000 a second at most | 27 of 27 | 82 ms | 333 ms |

The carrier took 3.4 to 3.7 cores and 1.3 GB in all, of which the servers took 0.17 cores. Its slowest floods give a guard's router 110 to 150 samples a second, so that takes some 20 ms to fill each datagram.

#### A realistic mix

Floods last 10 s, with ramps of up to 6 s. Their sizes are 0.1 to 1 Gbit/s for 46%, 1 to 10 for half, and up to 500 for the rest. They are reflections, botnets and
floods from a few hosts, on hosts and on whole prefixes. Each row is three seeds that the detector was not corrected against.

| network | caught, by seed | mean | from 1 Gbit/s |
|---|---|---|---|
| Guards of four; a quarter hide the flood | 89, 95, 96% | 93% | 100% |
| Single routers as guards | 92, 92, 88% | 91% | 100% |
| No guards; 250 routers at 60 samples a second; one liar | 89, 90, 91% | 90% | 100% |

A mean of three seeds is good to about 3 points. From 1 Gbit/s every victim was named exactly, at a median of 0.37 to 0.82 s. With no guards and a quarter lying, 5% of floods were named, and 84% at least listed as unconfirmed.
Nearly all misses are floods that give [too few samples](../docs/detection.md#how-small-and-how-soon).

#### What the fixes of 0.5.0 cost

The figures above are those of 0.4.0. These are of `ccbcb65` and `61ce2e2` in turn, on an idle machine of 32 cores, with three seeds and 8 cores for each workload.
The last three rows are of `9d0dcb8`, on all cores. In the last two of its carrier's runs the machine waited for its host a hundred times as long as in the others.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Abrupt floods with a kill at each onset: median; p99 | 68 to 70; 79 to 86 ms | 68 to 70; 79 to 80 ms |
| The realistic mix, with guards of four: caught | 97, 92, 97% | 97, 92, **95%** |
| With single routers as guards | 91, 97, 94% | 91, 97, 94% |
| With no guards, and one liar | 91, 95, 92% | 91, 95, 92% |
| Wrong verdicts in all those runs | none | **4,** with single routers as guards |
| Steady floods on a host that are sized rightly, with guards of four | 100, 100, 100% | **94, 96, 96%** |
| Cores in calm there, for all servers and collectors | 0.50, 0.31, 0.34 | 0.44, **0.43, 0.49** |
| Memory there, for three servers; eight collectors | 56; 181 to 189 MB | **66 to 69; 202 to 209 MB** |
| 40 new victims a second: p99 | 117 ms | 116 to 119 ms |
| The carrier: p99 | 135, 121, 138 ms | 135, 120, **585 ms** |
| Its cores in calm; its memory | 3.3, 3.4, 3.6; 1.3 GB | **4.0, 6.2, 4.3; 1.6 GB** |

One cause of wrong sizes was fixed after `61ce2e2`, and that row has not been measured again.

#### Where the milliseconds go

| step | ms | how it is known |
|---|---|---|
| Outlasting the longest burst that must not alarm | 50 | by design |
| The last samples reach a collector, and its claim a judge | 15 to 40 | the rest of the measured time |
| The ledger's commit, with its two syncs | 2 to 6 | [virtual time](../docs/ledger.md#commit-time) |
| From the verdict to a route in BIRD | 1 to 2 | [measured](desired-tables.md#speed) |

So the floor is about 55 ms, and [the journal](onset-to-reader.md) accounts for the rest. Distance adds half a round trip for the report, half for the stream, and one and a half for the commit.

### From counters

A [drill](../docs/drill.md) plays unsampled vantages into real servers, with a quarter lying. These were judged by an outside observer, each on a VM of 8 cores that also ran the generator.

| workload | median | p99 | 0.3.0 |
|---|---|---|---|
| 10,000 vantages, 320 floods, and servers that fail at the onset | 72 ms | 83 ms | 72; 78 ms |
| 10,000 vantages and no fault | 71 ms | 72 ms | 73 to 75; 74 to 83 ms |
| 10,000 vantages, and 900,000 junk datagrams a second at each server | 79 ms | 122 ms | |
| 4,000 vantages, 20 ms from five servers | 134 ms | 171 ms | |
| 100,000 vantages, 15 servers and 1,000 readers, on one VM of 32 cores; three alternating runs | 95 to 99 ms | **123, 129 and 140 ms** | 112 to 124; 154, 157 and 436 ms |

Whole links raise those alarms, and the victim is named about 15 ms later. In the last row **one run of the three missed a deadline,** as all of 0.3.0's did, and runs on a busier host reached a p99 of 207 ms.
The servers took 4.7 to 5.0 cores, and 0.3.0's 9.4 to 10.4. About 20 ms is [the fan-out to 1,000 readers](large-fleet.md#where-the-time-goes) on the same machine.

| by the drill's own readers | result |
|---|---|
| That fleet, with half of its regions flooded at once | Median 130 ms, p99 **162 ms;** 4 of 256 late |
| 1,000 readers, 64 regions, and a new attack in every tick | All 960 within 160 ms; median 87 ms; 99.25% available |
| Servers held to a third of the CPU that they need, for 10 s | No wrong verdict, alarms up to 1.9 s, and normal within 2 s. The offered load rose by a quarter, within its budget |

The like of these are in `lab/scenarios/speed/`: `floodwatch drill lab/scenarios/speed/failover.toml`.

### On separate machines

Clocks were set to within 4 ms of each other, and a quarter of the vantages lied. [Drills on several hosts](../docs/drill.md#on-several-hosts) has the commands.

**Large fleets** in 64 regions, played to three servers of 4 cores, with 41 readers and round trips of 2 to 3 ms. No verdict was wrong.

| vantages | median | p99 | availability | each server |
|---|---|---|---|---|
| 100,000, and one server's power is cut | 99 ms | 113 ms | 99.6% | 0.7 cores, 211 MB |
| 400,000; two runs | 120 to 123 ms | **199 to 223 ms** | 99.7% | 1 core, 820 MB |
| 1,000,000, with no liars and a generator that ran late | 148 ms | **366 ms** | 99.9% | 1 core, 2 GB |

The deadline breaks first, probably because each sender's share of the budget falls. The generator plays the collectors too, from counters and 8 described packets a second for each vantage.

**Three sites,** with round trips of 20, 45 and 60 ms. Each has a server and a third of 10,000 vantages, on a VM of 4 cores. The 41 readers are at the first site, and the dead server is theirs.
A run has 72 floods, in simultaneous pairs (`lab/scenarios/hosts/three-sites.toml`). The deadline is 400 ms, and no verdict was wrong. Each cell is the median, and the p99, which is also the worst; two figures are two runs.

| loss between sites, each way | all servers up | one dead | one dead, a client with TCP alone | its availability |
|---|---|---|---|---|
| none | 129; 171 ms | 223, 220; 272, 274 ms | 224, 221; 275, 285 ms | 99.98% |
| 2% | 130; 178 ms | 222, 218; 279, 240 ms | 266, 264; 341, 343 ms | 99.98% |
| 10% | 131; 175 ms | 224; 280 ms | 356, 390; **871, 1,565 ms** | **98.5, 92.7%** |

`watch` and the controller get [copies of the stream in datagrams](../docs/readers.md#across-lossy-links), and such readers were 99.99% available in every run. The page and other clients have TCP alone; with all
servers up their p99 was 172, 193 and 264 ms. The servers had BBR. With one dead, one flood in an idle log takes 160 to 220 ms, and the rest is [waiting for other verdicts](across-sites.md).

### What a collector costs

| work | cost | limit |
|---|---|---|
| Decoding a sample: `cargo run --release -p floodwatch-flow --example speed` | 36 to 47 ns for sFlow, 43 to 68 for the other formats | |
| The kernel's handing over of datagrams | 170 to 210 ns a sample, and a third of the whole | With nothing else, a core would take 5 to 6 million samples a second |
| All of it, on 2,500 to 5,000 routers | 590 to 820 ns a sample | |

A fifth is cache misses in the counters and logs that pick out victims. [The journal](collector-speed.md) has the roofline and the profile.

This is the most that one core took with no loss, in turns on one VM, from the same stream. FastNetMon 1.2.4 had connection tracking and thresholds off, and an 8 MB socket buffer.

| program | samples a second |
|---|---|
| one collector | 990,000 |
| the same, in its first 20 s with no saved baselines | 560,000 |
| FastNetMon, with only the IPv4 prefixes listed | 334,000 |
| FastNetMon, with the IPv6 prefixes too | 45,000 |

### Sizing

Size for a flood and for liars, not for the calm.

| what | rule |
|---|---|
| Collectors' cores | One for each 500,000 samples a second that a collector receives, which leaves a third or more to spare. On a real network, allow as much again for the kernel's receive path, which loopback charges to the sender. With no saved baselines, a collector's first 20 s cost about twice as much. |
| Collectors' memory | 1.3 GB held eight, for 10,000 routers. |
| Prefixes and guards | 200,000 and 20,000 cost a collector no CPU and 290 MB, and each server 0.01 cores and 60 MB. |
| Cells | Send all of a cell's routers to the same two collectors. A cell that is split among more pairs has its victims named later. |
| Servers | Three of 4 cores. For 10,000 calm routers they use 0.2 to 0.3 cores in all. For 100,000, of which a quarter forge floods, they use 0.7 cores each. Thousands of open attacks take about a core more: a server that lacks it records new floods seconds late. |
| Links to the servers | See [the budget](../docs/reports.md#the-budget). |
| Readers | 1,000 readers of 64 regions cost the servers 0.9 cores in all with 55 verdicts a second in bursts, and 2 with a new attack in every tick. `?region=` makes their statuses small. |
| Servers' memory | 250 MB at 100,000 vantages. |
| Disk | About 135 bytes a verdict, and nothing is ever deleted. Its sync time is part of every alarm. With 100 million stored, [a restart](ledger-format-2.md#results) takes 0.2 s, or up to 2.4 s with a large checkpoint. |
| Socket buffers | Set `net.core.rmem_max` to 4194304 or more. |

## Evaluation

This page measures [detection by victim](../docs/detection.md) on [generated routers](../docs/scenarios.md#routers) and on real tools' traffic.
The test of whole links has [its own page](../docs/links.md#evaluation).

```sh
cargo build --release -p floodwatch-routers
target/release/routers evaluate lab/scenarios/routers/unguarded.toml --seed 64 --runs 8
```

That plays the routers' datagrams at the shipping decoder, collector and judges in virtual time, with one collector, one server and no network. It lists each wrong attack
and each miss with the event behind it. The figures follow from the seed, however busy the machine. `--runs N` plays more seeds, `--set routers.guards=2` changes a key,
and `routers dump` writes the traffic to files.

The generator's mixes and rates are assumptions, not measurements of a carrier. The detector was corrected against other seeds of these same scenarios, so expect a real network to do worse.

### Floods caught

A flood is **caught** if its victim is named by 2 s after its end, and **noticed** if it is at least listed as unconfirmed. Each lasts 15 s, at 0.1 to 100 Gbit/s (0.5 to 300 in `coarse`).
The mix holds every vector, carpets, pulses, ramps, hopping victims, busy victims, drowning routers and scrubbing. Where there are liars, they work against 70% of the floods.
Times include ramps, and count a miss as infinite.

| scenario | routers | floods | caught | noticed | median | from 1 Gbit/s: caught | median | sized within 25% |
|---|---|---|---|---|---|---|---|---|
| `unguarded` | 150 a region at 60 to 120 samples a second; one liar | 1,388 | 84% | 90% | 0.74 s | 96% | 0.39 s | 71% |
| `guarded` | guards of four; a quarter lie | 1,388 | 89% | 94% | 0.46 s | 98% | 0.20 s | 61% |
| `coarse` | 1 in 32,768; a guard in another region, with a standby | 1,388 | 90% | 93% | 0.56 s | 94% | 0.45 s | 78% |

Every caught victim was named exactly, to the nearest per cent. Of the 4,164 floods, **4 had something wrong in their records.** Two attacks stayed open for 13 and 15 s after their floods, one named a
reflector that was not there, and one peak was too low. None began after its flood, was dated early, or was ended in mid-flood.

What counts is how many samples a second the honest routers take of a flood, without their own loudest. In `unguarded`:

| samples a second | under 1 | 1 to 3 | 3 to 10 | 10 to 30 | 30 to 100 | over 100 |
|---|---|---|---|---|---|---|
| caught | 17% | 57% | 76% | 90% | 99% | 100% |
| median | missed | 11 s | 2.7 s | 1.3 s | 0.56 s | 0.19 s |

**Misses above 10 samples a second** are mostly floods that look like a service: UDP of varied sizes near or under the victim's ceiling, and ACKs of up to 3.5 Gbit/s.
**Sizes** read low when one router carries most of a flood, since the loudest are clamped. Liars who hide or inflate move them either way.

### False alarms

`calm.toml` has guards and a liar who forges, echoes and frames. `calm-trusting.toml` has larger links and tolerates no liar, so one router's word is enough. In both a service starts, surges
or fails over about every 12 s in each region, far more often than in a real network. A run is one region-hour, and takes about 27 or 6 s of one core of an AMD EPYC VM. These runs were twelve
times as long: `--set duration_s=21600`, with each count in `[mix]` raised to match.

| scenario | region-days | changes in services | forgeries | reroutes | false attacks |
|---|---|---|---|---|---|
| `calm`, 32 seeds from 1128 | 16 | 115,200 | 15,360 | 3,840 | 0 |
| `calm-trusting`, 32 seeds from 1000 | 16 | 115,200 | none | 3,840 | 0 |

The detector was not corrected against these seeds. Earlier ones had three false attacks in 32 region-days of `calm-trusting`, on scans and a bandwidth test, and it was corrected against those.

### Beside FastNetMon

Both were given the same sFlow, from a generator that shares no code with ours: 1,000 routers at 60 to 120 samples a second, with no guards and no liar. FastNetMon 1.2.4 banned from 300,000 packets or 2 Gbit a second,
and Floodwatch tolerated one liar.

| of 160 floods, in two runs | named | named by it alone | false |
|---|---|---|---|
| Floodwatch | 153 | 64 | 0 |
| FastNetMon | 90 | 1 | 1 |

That one was 449,000 small UDP packets a second to a game's port, which is too near the ceiling once the loudest router is left out. Thresholds of 100,000 and 1 Gbit gave FastNetMon several times as many bans, which were not scored.

### Export formats

`steady.toml --seed 101 --runs 4 --set 'routers.formats=["ipfix"]'`: 224 abrupt floods of 1 and 10 Gbit/s, the same in each format. Routers take 100 samples a second, and caches have a timeout of 10 s.

| format | caught | within the timeout and 2 s | median |
|---|---|---|---|
| sFlow | 99% | | 0.24 s |
| IPFIX packet sections | 99% | | 0.28 s |
| IPFIX records with no cache | 99% | | 0.39 s: a datagram holds three times as many, and takes longer to fill |
| cached IPFIX | 98% | **83%** | 10.7 s |
| cached NetFlow 9 | | **83%** | 10.7 s |
| cached NetFlow 5, at 1 in 8,192 at most | | **90%** | 10.6 s |
| cached IPFIX, with 400 samples a second | | 96% | 10.5 s |

By 12 s a cache has exported only a flood's first second or so, which is too few samples of a thin one. If the same floods last only those 1.25 s, sFlow names 85% of them, however long it is given.

### Real tools

`lab/routers/real-traffic target/release/floodwatch` needs root, and runs in network namespaces of its own. One vantage captures a link whose normal is 11,000 packets a second.
Times are from starting the tool, in a debug build on a busy machine.

| traffic | packets a second | outcome |
|---|---|---|
| `wrk`: crowds on open connections, on a connection for each page, and for video | 75,000 to 110,000 | no attack |
| `iperf3`: uploads from 100 addresses, and a UDP speed test | 54,000 to 97,000 | no attack |
| `dnsperf` and Knot: queries to a server, and answers to a resolver | 42,000 to 53,000 | no attack |
| a new VXLAN tunnel, and a new VPN | 43,000 to 82,000 | no attack |
| `hping3`: SYN, RST, odd TCP flags, UDP, NTP answers, ICMP, GRE and fragments | 35,000 to 134,000 | each named, with its vector, in 0.17 to 0.48 s |
| `hping3`: ACK | 70,000 | named in 1.3 s |
