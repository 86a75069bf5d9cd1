# What the speed work gained

0.7.0 (a39e51b2) and 70baa120 took turns on an idle machine of 32 cores, as release builds. The calm ingest ran three times, on four cores beside a storm. Each storm ran once.

| | 0.7.0 | 70baa120 | aim |
|---|---|---|---|
| A warm sFlow sample, ns | 1,806; 1,560; 1,980 | 1,130; 1,152; 1,082 | |
| As a share of FastNetMon 1.2.4's | 0.87; 0.66; 0.85 | 0.56; 0.50; 0.49 | 0.25, **missed** |
| A cold one, ns | 2,610; 2,810; 3,250 | 1,157; 1,331; 1,438 | 1.5 times the warm, met |
| 6 million sFlow samples a second: loss; slowest name | 17%; 297 ms | none; 220 ms, and **one innocent victim** | 0.1%; 160 ms |
| 12 million of IPFIX | 2.1%; 190 ms | 0.02%; **257 ms** | the same |
| 10,000 hosts: last name; p99 from verdict to webhook | 1.7 s; 315 ms | 1.4 s; **667 ms** | 3 s; 100 ms |
| The busiest server's cores in that storm | 0.54 | **0.71** | |
| 100,000 hosts: last name; left open; slowest large flood | 33 s; 3,740; 192 ms | 9.9 s; none; **230 ms** | 5 s; none; 200 ms |
| 500 carpets: last name | 3,688 ms | 397 ms | 300 ms |
| 10,000 calm routers: collectors' cores; memory; p99 | not run | 6.4; 3.5 GB; 114 ms | 2.7; 1.5 GB; 150 ms |

Every storm still misses a limit. A bare loop that receives and counts took 265 to 305 ns, so a quarter of FastNetMon, some 540 ns, leaves about 250 for decoding, links and tracking. Those take about 830. Calm keys [still have logs](the-cost-of-a-calm-sample.md), and shards still wait for each other, so neither of the two structural changes is whole.

Three results are worse, and none is traced: the webhook's routes, the servers' CPU among 10,000 attacks, and the innocent victim, whose address that run did not keep. The suspect for the last is [thinning at a full socket](what-reading-costs.md#overload), which had already named one. On a busy machine, 100,000 hosts left 37,759 attacks open with nearly the same code.

Profiles of the storm on 10,000 hosts, on a busy machine and without LTO, later showed this:

- **The webhook's delay looks like a queue that fills sooner.** In their busiest second, 0.7.0's servers named 3,400 hosts and the newer ones 5,500 to 6,400. The controller took 0.28 and 0.32 ms of CPU for each route. In the table above, the last name and the delay add up to 2.0 s for both. No part of planning stood out: HTTP took 43% of the controller, the plan 34%, and the state folder 16%. A large flood's route took 25 ms at most. A run of the old controller behind the new servers was void for lack of CPU.
- **A server spends about 13% on profiles,** which 0.7.0 lacks, and 20% on the sizes and charts of open attacks. Folding and applying take 20%. That explains about half of its rise, and nothing was changed.

The same build dropped 99.9% or more of the floods of three workloads through a real BIRD, with no calm traffic lost and a large flood's first rule within 95 ms. The campaign ran on three fresh seeds, and the other two on one. That was before [the miner was made more careful](mining-again.md).
