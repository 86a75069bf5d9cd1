# Speed against the baseline

Runs are on a VM of 32 virtual AMD EPYC cores that ran nothing else. Its host had other tenants, and it showed: the same
work cost up to half as much again as on the development machine, and varied from minute to minute. Times are in ms.

## All runs

`baseline` is 2a73a31. "Now" is 2d132b3, and da93a37 for the 100,000; both are from before the pause in repeats. Each commit ran its own drill.
Runs alternated, two scenarios at a time. The 205 s runs were made three at a time with the commits mixed, beside a fourth drill, to fit the
time that there was. The workloads were given to the project, and `scenarios/speed/` has ours of the same shapes. Times to alarm are those of an
outside checker that uses HTTP alone, and availability is the drill's, which is stricter. No run had a wrong verdict.

| workload | figure | baseline | now | target |
|---|---|---|---|---|
| 320 floods, failing servers | p50/p99/max | 73/82/82, 73/80/87, 73/79/82 | 73/80/82, 72/80/82, 72/78/85 | p99 100: met |
| | availability, % | 99.96, 99.95, 99.95 | 99.96, 99.95, 99.95 | 99.9: met |
| | cores | 0.85, 0.84, 0.84 | 0.85, 0.83, 0.82 | |
| | MB a server | 19, 19, 19 | 20, 21, 20 (worse) | 100: met; an hour was not run here |
| junk | p50/max | 73/82, 74/86, 73/78 | 74/83, 72/79, 72/83 | deadline: met |
| | availability, % | 99.98 in each | 99.98 in each | 99.9: met |
| | cores | 3.08, 3.13, 2.97 | 2.90, 2.76, 2.67 | |
| 95% lost | alarms within 300 | all | all | met |
| | availability, % | 99.98 in each | 99.99 in each | 95: met |
| calm | cores | 0.52, 0.53, 0.52 | 0.48, 0.46, 0.43 | half: **missed**, 1.13 times the vantages a core |
| | bare loop's cores | 0.195, 0.194, 0.196 | 0.191, 0.191, 0.180 | |
| | times the bare loop | 2.7, 2.7, 2.7 | 2.5, 2.4, 2.4 | 3: met (2.6 to 3.3 on the busy development machine) |
| every region flooded | cores | 1.15, 1.18, 1.17 | 1.12, 1.11, 1.05 | |
| 100,000 vantages | p50/p99/max | 214/384/468, 205/414/498, 176/314/314 | 125/268/333, 127/338/457, 123/242/317 | p99 120: **missed**, and the deadline in every run |
| | the drill's, of 1,000 readers | 258/477/489, 249/449/523, 219/394/451 | 143/269/349, 141/345/458, 142/247/329 | |
| | availability, % | 96.4, 96.9, 97.0 | 98.7, 98.5, 98.8 | |
| | the outside checker's | 100 in each | 99.93, 99.73, 100 (worse) | |
| | cores | 9.54, 9.60, 9.61 | 9.34, 9.42, 9.28 | 8: **missed** |
| | generator's lag, p99 | 9, 9, 7 | 344, 467, 279 (worse) | |

The gain at 100,000 comes from the drill's scheduling, described below, and not from a faster server. At 10,000 the time to alarm has not moved.
The median is under 75 ms, and the p99 is about 5 ms over; 62 to 69 ms pass before a judge can know. The gathering of reports could give back 3 ms
at most, for a fifth more work in the reading thread (see [ingest](ingest.md)). That trade was not made.

Our own scenarios gave the same figures, within 2 ms at p99 for `failover` and the same spread for `junk`. `large` gave 131/234/400 on 9.03 cores.

## Miss: 100,000 vantages on one machine

The guess was that the servers' fan-out to 1,000 readers was the gap, and that an idle machine would close most of the rest.
Both were wrong. With 15 readers the p99 was still 433 ms. The machine was simply full:

| who | cores | threads waiting for a core |
|---|---|---|
| generator, 80 processes | 19 to 23 | 26 to 34 |
| servers: reading reports, 3.85 million a second | 4.9 to 7.7 | 41 to 67 |
| servers: API | 1.1 to 1.5 | 8 to 23 |
| servers: node, links and disk | 0.8 to 1.0 | 9 to 18 |
| readers | 0.9 to 1.5 | 2 to 6 |

The load is 3.85 million datagrams a second, not 2 million: the liars send every report to all three judges, and a fifth of
the regions are flooded at any time. In `perf`, on the development machine, 40% of all samples were user code in the generator,
readers and nodes (nearly all the generator's, with no function over 7%), and 32% their kernel time, mostly cutting up and delivering
datagrams. Two thirds of the servers' reading was the kernel's. Each onset adds a burst of reports, then one of 16,000 stream writes.

Trials on the first 6 s of the scenario, by the drill's own figures. Each row has the changes above it unless it says "alone".

| change | p50 / p99, each run | generator's cores | kept |
|---|---|---|---|
| none | 372/630, 250/425, 288/445 | 20.4 to 21.6 | |
| alone: generator under `SCHED_BATCH` | 334/507, 199/266, 374/691 | 20.3 to 21.4 | no: noise |
| alone: generator sends every 2 ms | 243/412, 227/380, 287/438 | 19.9 to 20.1 | |
| both, and a second reading thread only after 15 ms of backlog | 223/345, 240/330, 322/443 | 19.2 to 20.4 | no: noise |
| reading threads at nice 5 | 175/230, 210/276, 232/408 | 19.0 to 19.6 | no: within the range, and other programs on a server would outrank detection |
| every 3 ms, and the next vantage prefetched | 184/268, 173/197, 190/252 | 17.0 to 18.0 | the 3 ms; prefetching saved 7% of the generator but needs `unsafe` |

In another session, with one run each and most of those changes on, lowering the generator's share of the CPU gave 134/203, 128/223
and 132/180, against 190/214, 186/214 and 159/217 without. It is kept for large fleets, since real vantages take no core from a
server. It is a change to the drill, not to the product. Its price is generator lag, which still counts in the time to alarm: up to
1.5 s in the worst process, where it was 0.16 s. The median fell by 40%, but the ranges of the p99 overlap.

Single runs that did nothing, against about 240/400: six API threads (240/395), three times the reader processes (247/417), and fat LTO
(236/437). Huge pages for the generator did nothing either (4.83 and 4.35 cores against 4.62 and 4.43, at 40,000 vantages).

With real-time priority on the faster development machine, the same scenario had given a p99 of 127 ms on 6.7 cores (see [drill](drill.md); not
measured again here). What is left to try: fewer datagrams in a flood's first 160 ms, and separate machines, now that repeats pause.

## Miss: twice the baseline's vantages for each core

Where three calm servers' time goes (`perf` on the development machine, 500 samples, so each share is good to a few points):

| what | share |
|---|---|
| the kernel, for the reading thread: `recvmmsg`, of which about 8 points are sleeping and waking | 55% |
| looking up keys and seats, nearly all cache misses | 17% |
| authenticating, counting, medians | 11% |
| notes and timers | 2% |
| node: findings, heartbeats, links | 12% |
| API: 41 readers and 60 polls a second | 3% |

Half of the baseline's 0.52 core is about what the kernel's part alone takes now. Everything periodic together is under a quarter. So only a design
with fewer datagrams could do it, and the baseline already has the one that costs nothing: calm reports go to one judge in turn.

| idea | cores, against 0.42 and 0.45 | why not |
|---|---|---|
| gather for 12 ms in place of 4 | 0.41, 0.43 | noise, and 4 ms on the average alarm |
| fat LTO with one codegen unit | 0.40, 0.44 | noise, and the build takes 3 minutes in place of 45 s |
| `UDP_GRO` | not built | It merges only datagrams of one flow. The drill's batches are one flow and 10,000 machines are not, so the gain would be false |
| `io_uring` | not built | It saves the copying of headers, about a tenth of the profile, and none of the work on each packet's buffer. Containers often forbid it, so both paths would have to stay |
| calm reports less often than each tick | not built | It changes the workload, and shortens every lease |
