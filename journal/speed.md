# Speed against the baseline

Runs are on a VM of 32 virtual AMD EPYC cores that ran nothing else. Its host had other tenants, and it showed: the same
work cost up to half as much again as on the development machine, and varied from minute to minute. Times are in ms.

## All runs

`baseline` is 2a73a31, and "now" is 5c327df. Each commit ran its own drill, and runs alternated. `failover`, `calm` and `all-flooded` are ours, from `scenarios/speed/`.
The other workloads were given to the project, which has its own of the same shapes. `failover` ran beside the junk and then the loss, and the rest ran alone.
Times to alarm are those of an outside checker that uses HTTP alone, and availability is the drill's, which is stricter. The drill found no wrong verdict in any run.

| workload | figure | baseline | now | target |
|---|---|---|---|---|
| 160 floods, failing servers | p50/p99/max | 74/80/80, 74/80/82, 74/86/87 | 74/81/81, 74/84/84, 74/81/82 | p99 100: met; no gain |
| | availability, % | 99.96, 99.95, 99.95 | 99.99 in each | 99.9: met |
| | cores | 0.81, 0.81, 0.83 | 0.84, 0.87, 0.85 (worse) | |
| junk | p50/max | 73/78, 73/77, 75/89 | 72/76, 71/78, 72/78 | deadline: met |
| | availability, % | 99.98 in each | 99.99 in each | 99.9: met |
| | cores | 2.84, 2.85, 3.40 | 2.92, 2.93, 3.03 | |
| 95% lost | alarms within 300 | all | all | met |
| | availability, % | 99.98, 99.98, 99.99 | 99.99 in each | 95: met |
| | cores | 0.96, 0.94, 0.87 | 1.05, 1.09, 1.01 (worse) | |
| calm | cores | 0.45, 0.52, 0.44 | 0.55, 0.47, 0.51 (worse) | half: **missed**, with no gain |
| | bare loop's cores | 0.181, 0.192, 0.173 | 0.206, 0.181, 0.197 | |
| | times the bare loop | 2.5, 2.7, 2.5 | 2.7, 2.6, 2.6 | 3: met |
| every region flooded | cores | 1.00, 1.05, 0.97 | 0.63, 0.60, 0.64 | 1.6 times the vantages a core |
| | slowest of 8 alarms | 80, 79, 77 | 84, 82, 84 (worse) | |
| 100,000 vantages | p50/p99 | 482/missed, 1404/2522, 363/962 | 116/203, 116/166, 121/183 | p99 120: **missed** |
| | the drill's, of 1,000 readers | 588/missed, 1828/3442, 407/1074 | 120/167, 121/161, 121/171 | |
| | alarms of 512 past the deadline | most | 8, 9, 27 | |
| | availability, % | 68.9, 7.5, 92.1 | 99.6 in each | |
| | cores | 6.0, 3.0, 8.0, starved | 9.75, 9.61, 10.09 | 8: **missed** |
| | generator's cores | 21.5, 20.9, 20.9 | 13.1, 13.0, 13.6 | |

The gain at 100,000 comes mostly from the [generator](generator-cost.md), and not from a faster server. The host was slow: on another day the baseline
had kept up, at 214/384, and calm had cost 2d132b3 an eighth less than the baseline. In two of the baseline's runs the outside checker also reported attacks that outlasted
their floods, and in one a verdict that no history gave; those servers were overloaded, and the runs were not examined further.

Shortening the gathering of reports while witnesses appear gave a p99 of 79, 79 and 82 against 84, 80 and 82, over 64 floods each, for no more CPU. It is kept, though the table
above cannot show it. 62 to 69 ms pass before a judge can know.

## Miss: 100,000 vantages on one machine

The first guess was that the servers' fan-out to 1,000 readers was the gap, and that an idle machine would close most of the rest.
Both were wrong. With 15 readers the p99 was still 433 ms. The machine was simply full, with the generator on 19 to 23 cores.

The load is 3.5 million datagrams a second, not 2 million: the liars send every report to all three judges, and floods begin in eight regions at once, about twice a second.
The servers now take 9 to 10 cores and the generator 13, which seems to leave room. But an onset adds about 2 million datagrams a second for 160 ms, the generator's work on the flood, and up to
16,000 stream writes (by arithmetic), so the machine fills just while the alarm is timed. Timestamps inside the servers, over three runs of 192 floods:

| step | p50 | p99 | with 10,000 vantages |
|---|---|---|---|
| onset to the stamps that decide | 62 | 65 to 66 | the same |
| to the first judge's finding | 8 to 9 | 16 to 23 | 4 |
| to the first server that shows the verdict | 12 to 13 | 33 to 38 | 2 to 4 |
| to the last of 15 servers | 7 to 8 | 17 to 23 | under 1 |
| to the slowest of 1,000 readers, by difference | 26 to 28 | | about 2 |

With 6,400 vantages and the same servers, regions and readers, the whole takes 80 at the median. So about 40 ms is waiting for a core, a little at each of some ten wake-ups.
Of the servers' CPU, in `perf`, three quarters is reading reports, and two thirds of that is the kernel's.

Trials on the first 17 s, three runs each on the quiet VM:

| change | p50 / p99, each run | p99 until the last server has it | kept |
|---|---|---|---|
| none | 212/407 (the host stalled), 122/164, 121/148 | 348, 141, 130 | |
| time slices of 0.2 ms for the threads that carry verdicts | 123/152, 120/142, 116/142 | 124, 115, 127 | yes: `priority.rs` |
| a rest of 8 ms between rounds of stream writes | 129/152, 115/139, 120/159 | 134, 114, 131 | no: within the range |
| four times the reader processes | 133/181, 123/159, 122/163 | 160, 142, 153 | no |
| reading threads at nice 10 | 117/152, 116/155, 115/153 | 148, 131, 135 | no: other programs on a server would outrank detection |
| all four | 128/227, 114/160, 115/148 | 184, 140, 133 | no |

On the development machine, idle, the same code ran on 8.3 cores. The outside checker saw 105/156/157 with every promise held, and then 110/157/189 with the deadline missed.
On 5e44f07, later, it saw 98/140/141, while the drill's 1,000 readers saw 101/119/119 on 7.4 cores. In the same quiet spell the 320 floods with failing servers took 69/72/73, and the junk 69/71/71.

Earlier, `SCHED_BATCH`, huge pages and prefetching for the generator, six API threads, and fat LTO each did nothing that stood out from the noise. Lowering the generator's priority
did, and the drill does so from 50,000 vantages up, since real vantages take no core from a server. Its lag still counts in the time to alarm.

Two changes would lighten the onset, and were turned down. Liars could keep to the honest schedule, which would save a million datagrams a second, but that makes the test easier and the product no better.
And a new witness could hold its repeats back for 50 ms, but by arithmetic that costs 20 to 30 ms whenever a flood does drown reports, which is the case that the product exists for.

## Miss: twice the baseline's vantages for each core

Where three calm servers' time goes (`perf` on the development machine, 6 s at 8,000 samples a second):

| what | share |
|---|---|
| the kernel, for the reading thread. Half of it is in the functions that first touch, copy and free buffers that another core wrote | 49% |
| looking up keys and seats, authenticating and judging | 25% |
| node: findings, heartbeats, links | 18% |
| API: 41 readers and 60 polls a second | 8% |

So the kernel's part alone is half of the baseline's cost, and everything else would have to be free. Only a design with fewer datagrams could
do it, and the baseline already has the one that costs nothing: calm reports go to one judge in turn. Under a lasting flood there was such a design left, and
[it gave 1.6 times](fan-in.md#steady-witnesses-take-turns-too).

| idea | cores, against 0.42 and 0.45 | why not |
|---|---|---|
| gather for 12 ms in place of 4 | 0.41, 0.43 | noise, and 4 ms on the average alarm |
| fat LTO with one codegen unit | 0.40, 0.44 | noise, and the build takes 3 minutes in place of 45 s |
| `UDP_GRO` | not built | It merges only datagrams of one flow. The drill's batches are one flow and 10,000 machines are not, so the gain would be false |
| `io_uring` | not built | It saves the copying of headers, about a tenth of the profile, and none of the work on each packet's buffer. Containers often forbid it, so both paths would have to stay |
| calm reports less often than each tick | not built | It changes the workload, and shortens every lease |

## 0.3.0 against 0.2.0

64acdb1 and a2b6acf, alternating on the quiet VM, by the drill's own figures. The question was whether putting the ledger ahead of findings costs anything when all is well.

| workload | figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `failover` | p99 | 81, 81, 78 | 81, 80, 80 |
| | cores | 0.72, 0.78, 0.75 | 0.79, 0.76, 0.73 |
| `calm` | cores | 0.41, 0.49, 0.46 | 0.54, 0.53, 0.46 (worse) |
| `large` | p99 | 418, 514, 197 | 274, 391, 705 |
| | availability, % | 97.8, 67.6, 99.6 | 99.3, 97.6, 65.8 |
| | seconds that the VM's cores waited for the host's, in the whole round | 107, 265, 52 | 53, 121, 227 |

`large` missed the deadline in all six, and its times follow the host's load, not the commit. On a better day 5c327df had a p99 of 120 to 146 there. Calm may cost a little more; three runs
of 8 s cannot tell. On the idle development machine a2b6acf played the workload of 100,000 at 110/129/131 by the drill, on 8.7 cores, and at 102/141/172 by the outside checker, which is one missed deadline.
