# The figures of 0.8

`69201fe2` and 0.7.0 (`a39e51b2`) ran as release builds on an AMD EPYC VM of 32 cores that ran nothing else. There were six rounds, with seeds 8801 to 8806, and 8811 to 8813 for the ingest. Workloads ran side by side, on cores and in network namespaces of their own. 0.7.0 played only the ingest and one storm. Later changes to the collector are not measured.

The VM's cores waited for their host 1,102, 28, 1, 6, 0 and 1,297 s in those rounds. So rounds 1 and 6 had a busy host.

| | 0.7.0 | `69201fe2` | aim |
|---|---|---|---|
| A warm sample, ns | 2,694; 2,172; 1,750 | 1,024; 1,174; 1,134 | |
| As a share of FastNetMon's | 0.94; 0.93; 0.87 | **0.41; 0.46; 0.44** | 0.25 |
| A cold sample, ns | 4,264; 3,488; 2,483 | 1,228; 1,402; 1,247 | 1.5 times the warm |
| 10,000 hosts: last name, s | 1.8 | 1.6; 1.5; 1.5 | 3 |
| From verdict to webhook there, p99, ms | 266 | **499; 592; 514** | 100 |
| The busiest server's cores there | 0.59 | 0.65; 0.70; 0.67 | |

For these, 0.7.0's figures are from [earlier](what-0.7-costs.md) [runs](what-the-speed-work-gained.md), on other seeds and VMs:

| | 0.7.0 | `69201fe2` | aim |
|---|---|---|---|
| 100,000 hosts: last name, s; left open | 33; 3,740 | **10.1, 11.4;** none | 5; none |
| The slowest large flood there, ms | 192 | **283, 259** | 200 |
| 500 carpets: last name, ms | 3,688 | **391,** 247 | 300 |
| 6 million samples a second: loss | 17% | **0.93%** | 0.1% |
| Abrupt floods with kills: median; slowest, ms | 68 to 69; 75 to 87 | 75; 116, on a busy host | 160 |
| The mix with no guards: caught | 94, 94, 91% | **87%** | |
| The drill at a distance: median; p99, ms | 168 to 170; 235 to 268 | **257; 869** | 240 |
| 100,000 vantages: false alarms | 9, 3, 2, by the drill's count | **38,** by the observer's, on a busy host | none |

**None of the worse results is traced.** The drill at a distance matters most, since its host was quiet. The mix with no guards has one seed, and its options were rebuilt from the manual's description: `cells=8 guards=0 routers=250 samples=60 max_liars=1 senders=2`. A later run of `86846547`, with four regions and seed 5511 on a busy machine, caught 93.1% with no wrong verdict. The run of `4bd9e24a` beside it was void.

**Six of nine runs of the outside routers were void.** Four had a busy host. The other two fell just over 0.5 s behind on a quiet one, with eight regions on 6 cores, which they shared with the cluster. Next time, give such a run 8 cores or more, and start the workloads a few seconds apart.

## Raw results

Only these summaries were kept. `1G+` counts the floods caught from 1 Gbit/s. The routers' cores and memory are of calm traffic, and their p99 is infinite if any flood is missed. `sized 0%` in `failover` means nothing: only floods of 3 s or more are judged for size, and that workload has none. `growth` passed its time limit of 130 s, and its times were lost.

```text
round 1
ingest, 0.7.0: cold_ns=4264 warm_ns=2694 memory_mb=261 floor_ns=525 peer_ns=2880 peer_mb=1207 peer_loss=0.0000 ratio=0.94 pass
failover: 0 wrong; of 32 attacks, caught 100.0%, noticed 100.0%, exact 100%, sized 0%; median 75 ms, p99 116 ms; available 100.00%; 0.72 cores|1G+ 32/32|256 routers, 100385 samples/s, 298 ms late; servers 0.18 cores 107 MB, collectors 0.54 cores 315 MB; idle claims 0.0%
population: the run is void: a sender fell 5.8 s behind
scatter: the run is void: a sender fell 5.1 s behind
unguarded: the run is void: a sender fell 1.0 s behind

round 2
ingest: cold_ns=1228 warm_ns=1024 memory_mb=252 floor_ns=335 peer_ns=2505 peer_mb=1286 peer_loss=0.0000 ratio=0.41 pass
benign: the run is void: a sender fell 0.5 s behind
hosts-10000: FAIL; wrong: none; limits missed: 1; slowest ms: hosts 1588, probes 117; unknown 0 s; loss 0.00%; server 0.65 cores; route ms 499; senders 1 ms late|hosts: 10000 named=10000 median=633 within=1588 sized=0.985|probes: 8 named=8 median=82.4 within=117 sized=1
hosts-100000: FAIL; wrong: none; limits missed: 2; slowest ms: hosts 10134, probes 283, long-syn 172, long-udp 335; unknown 0 s; loss 0.00%; server 0.68 cores; senders 3 ms late|hosts: 100000 named=100000 median=4738 within=10134 sized=0.991|probes: 12 named=12 median=124 within=283 sized=1|long-syn: 5 named=5 median=154 within=172 sized=1|long-udp: 5 named=5 median=169 within=335 sized=1
throughput-sflow: FAIL; wrong: none; limits missed: 1; slowest ms: probes 132; unknown 0 s; loss 0.93%; server 0.06 cores; senders 11 ms late|probes: 15 named=15 median=83.6 within=132 sized=1

round 3
ingest, 0.7.0: cold_ns=3488 warm_ns=2172 memory_mb=248 floor_ns=300 peer_ns=2333 peer_mb=1370 peer_loss=0.0000 ratio=0.93 pass
hosts-10000, 0.7.0: FAIL; wrong: none; limits missed: 1; slowest ms: hosts 1809, probes 128; unknown 0 s; loss 0.00%; server 0.59 cores; route ms 266; senders 2 ms late|hosts: 10000 named=10000 median=869 within=1809 sized=0.988|probes: 8 named=8 median=86.4 within=128 sized=1
hosts-10000: FAIL; wrong: none; limits missed: 1; slowest ms: hosts 1510, probes 102; unknown 0 s; loss 0.00%; server 0.70 cores; route ms 592; senders 2 ms late|hosts: 10000 named=10000 median=678 within=1510 sized=0.986|probes: 8 named=8 median=84.3 within=102 sized=1
carpets: FAIL; wrong: none; limits missed: 1; slowest ms: carpets 391, probes 124; unknown 0 s; loss 0.00%; server 0.11 cores; senders 1 ms late|carpets: 500 named=500 median=391 within=391 sized=1|probes: 8 named=8 median=73.4 within=124 sized=1
population: the run is void: a sender fell 0.5 s behind

round 4
ingest: cold_ns=1402 warm_ns=1174 memory_mb=258 floor_ns=355 peer_ns=2560 peer_mb=1208 peer_loss=0.0000 ratio=0.46 pass
lone vantages: 0 wrong; of 80 attacks, caught 94.0%, noticed 96.5%, exact 100%, sized 100%; median 725 ms, p99 inf ms; available 99.93%; 8.39 cores|1G+ 60/60|512 routers, 227390 samples/s, 124 ms late; servers 1.93 cores 708 MB, collectors 6.45 cores 10322 MB; idle claims 0.0%
unguarded: 0 wrong; of 80 attacks, caught 86.8%, noticed 89.6%, exact 100%, sized 95%; median 1386 ms, p99 inf ms; available 99.72%; 1.35 cores|1G+ 60/60|2000 routers, 192591 samples/s, 35 ms late; servers 0.23 cores 196 MB, collectors 1.13 cores 1276 MB; idle claims 0.0%
loop: MISS campaign, adaptive: large floods' first rule 69 ms, dropped 100.0% to 100.0%, calm up to 0.00%, 300 of 300 rules; missed: /v1/customers (1)|it gives hosting 222.6 Gbit/s at 13 s, not 300.0
wan: 18 onsets: p50 257 p99 869 max 869 ms, availability 99.64%; broken: missed 'deadline'|servers 3.84 cores in all; each at most 0.97 cores and 693 MB|generator 4000 vantages in 18 processes, on 3.40 cores

round 5
ingest, 0.7.0: cold_ns=2483 warm_ns=1750 memory_mb=230 floor_ns=295 peer_ns=2015 peer_mb=1208 peer_loss=0.0000 ratio=0.87 pass
carpets: PASS; wrong: none; limits missed: 0; slowest ms: carpets 247, probes 111; unknown 0 s; loss 0.00%; server 0.11 cores; senders 4 ms late|carpets: 500 named=500 median=247 within=247 sized=1|probes: 8 named=8 median=70.1 within=111 sized=1
hosts-10000: FAIL; wrong: none; limits missed: 1; slowest ms: hosts 1464, probes 100; unknown 0 s; loss 0.00%; server 0.67 cores; route ms 514; senders 4 ms late|hosts: 10000 named=10000 median=685 within=1464 sized=0.987|probes: 8 named=8 median=78.9 within=100 sized=1
loop: MISS campaign, adaptive: large floods' first rule 66 ms, dropped 100.0% to 100.0%, calm up to 0.00%, 300 of 300 rules; missed: /v1/customers (1)|it gives hosting 224.4 Gbit/s at 13 s, not 300.0

round 6
ingest: cold_ns=1247 warm_ns=1134 memory_mb=263 floor_ns=360 peer_ns=2570 peer_mb=1208 peer_loss=0.0000 ratio=0.44 pass
hosts-100000: FAIL; wrong: none; limits missed: 2; slowest ms: hosts 11395, probes 259, long-syn 447, long-udp 619; unknown 0 s; loss 0.02%; server 0.78 cores; senders 11 ms late|hosts: 100000 named=100000 median=5556 within=11395 sized=0.992|probes: 12 named=12 median=139 within=259 sized=1|long-syn: 5 named=5 median=244 within=447 sized=1|long-udp: 5 named=5 median=244 within=619 sized=1
loop: ok campaign, adaptive: large floods' first rule 72 ms, dropped 100.0% to 100.0%, calm up to 0.00%, 300 of 300 rules
carrier: the run is void: a sender fell 10.9 s behind
growth: timeout|false alarm (38): r3 at 17.523; r6 at 47.819; r7 at 39.334; r7 at 29.238; r7 at 24.311|alarms stay open (1): 126 of 512 onsets|too much unknown (1): known 41557 of 57600 outside outages|servers 14.90 cores in all; each at most 1.15 cores and 2858 MB|generator 100000 vantages in 90 processes, on 12.27 cores
```
