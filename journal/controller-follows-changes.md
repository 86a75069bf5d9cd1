# The controller's work follows changes

## The problem

After [the new planner](desired-tables.md), two things still grew with what was open. The controller read every open attack each second, for its size. And at each change it sent each server its whole list, which was cut near
25,000 rows, so the preview of a release was blind beyond that. In a storm on 3,000 hosts, the slowest hundredth of the routes reached a webhook 310 ms after their verdicts. The target is 100.

## Sizes

| option | finding |
|---|---|
| Sizes on the stream | Not built. A reader has two streams, so each size would come twice, and the cursor would have to cover telemetry |
| Read only while a policy has a threshold | Not built. Budgets and alerts need sizes too |
| `GET /v1/growth`: what has grown since a mark | Chosen. A steady flood is listed a few times, since its peak seldom rises |

The sum over regions moved to the server with it. A controller that hears only of peaks would add one region's old size to another's new one, and count a flood that moved twice.

## Reports

Rows have numbers, and a report has those that changed, 2,000 at most. A server that has lost its place gets the list again in parts, and shows the old list until the last.

The report also became a copy of the state that outlasts the folder, which cured two bugs. A start reads it first, and withdraws from webhooks what only former rules gave. And a held route is announced again after both folders are lost,
if the report has it and the ledger shows that its hold cannot be over. My first form took any reported route for that prefix. The reference model failed 4 of its seeds: an order's route came back for an attack that nobody had acted on.

## Two controllers and one budget

A review by a model proposed that the choice follow from the ledger's order. It cannot: an attack yields only to one of twice its size, and sizes between doublings are not in the ledger.
Instead the younger controller reads the older one's report while its budget is full, and exchanges like for like. A starting one reads it before it acts. With a full budget the younger also announces nothing that the older lacks, unless a report shows room for it. They can still give the last places to different attacks, which is [a limit](../docs/limits.md#the-controller):
to close that gap, a route would have to wait for a controller that may be dead.

## A campaign at a webhook

Each event is one TCP connection, which costs the controller about 110 µs. Planning costs 60 and saving 30. The storm brings 1,500 attacks in two ticks. These are single runs of the dev build, with the controller on two cores.

| change | p99 from verdict to route, ms |
|---|---|
| Before (release build, a larger rig) | 333 |
| Sizes and reports by difference, and requests on one thread of their own | 278 to 557, in four runs |
| Also: plan 12 attacks at a time between deliveries, oldest first among like sizes, and hash maps | 181 |
| The same with two threads for requests | 174 |
| The same in a release build, on the full rig and an idle machine (before: 389 to 400) | 179 |

The three changes of the third row were not measured apart. **The target is missed.** A profile of the burst gives requests half of the CPU, two thirds of that in the kernel; the plan a quarter; and saving a sixth. Keeping connections open would help with real receivers, but not with the storm's, which closes each.
It would also let one connection hold up a receiver that serves one at a time, so it was not built.

I had blamed the polling and the reports. They were not the cause: the planner and the deliveries took turns, since only 16 requests are ever out, and none was replaced while a verdict was planned.
One thread for requests cut the CPU of a start on 1,000 routes from 1.58 to 1.08 s, but on eight cores it slowed 10,000 routes from 0.98 to 1.58 s. Two threads take 0.89 and 1.20 s, where 0.5.0's release build takes 0.85 and 0.77.

Later the pooling client gave way to hyper on a plain socket, and a single prefix no longer went through the library's aggregation, which was 8% of the plan's instructions.
On a rig cut down to eight cores, the old release build took 167 and 159 ms, and the new dev build 120, 197 and, under the profiler, 149. **The target is still missed.** The storm needs 9,000 routes a second for 0.4 s.
Each costs about 245 µs on two cores: 105 in the kernel for its connection, and a quarter of all in waking threads. So on two cores there is now one thread for requests, and the list for the servers waits up to 500 ms while routes do.
With those two changes, the full storm on an idle machine took 220 ms, and 957 ms with 10,000 victims.

The other half of the CPU can wait until the routes are out. I tried that against a played server, which sends 3,000 attacks in half a second to a controller on two cores, with the storm's receiver on a third. The machine was very busy, so compare the rows only with each other. Each has five runs, taken in turn.

| change | median p99, ms | range |
|---|---|---|
| None | 433 | 335 to 1,031 |
| A: the handshake's last ACK goes with the request | 388 | 356 to 541 |
| B: a sliced verdict's attacks are not planned a second time | 361 | 305 to 427 |
| C: sizes wait while routes do | 334 | 174 to 567 |
| D: the state folder waits while routes do | 178 | 160 to 478 |
| E: two threads for requests | 370 | 187 to 422 |
| A to D, and the list waits 2 s | 131 | 122 to 229 |
| The same with E | 177 | 87 to 219 |
| The same with 32 requests at once, and without E | 128 | 119 to 368 |

Only D stands out from the noise by itself: the writer had synced two files for every few routes. A to D were built, with a wait of 1 s at most. A route that the ledger cannot give back ends the wait, and all others were already safe to send unsaved.
At first the routes' turn came again only when every size had been planned. With 10,000 growing attacks new sizes kept coming, so the other work now gets one tick.

10,000 victims stay out of reach while each event is a connection. At 80 µs each, the requests alone take 0.4 s of both cores.

## Growth

`verdict_to_route` with a played speaker, dev build, on eight cores of a busy VM. Ranges are over two or three runs.

| open attacks | one new route, median ms | 10,000 new routes, s | CPU of a start, s | the plan's thread when idle, % of a core |
|---|---|---|---|---|
| 10,000 | 1.0 to 1.3 | 0.32 to 0.42 | 1.4 to 1.9 | 0.3 to 0.4 |
| 100,000 | 1.1 | 0.49 to 0.55 | 14.6 to 18.6 | 0.3 to 0.5 |

Once the reports have gone out, the whole idle process takes 0.7% of a core with 10,000 attacks, and 0.6% with 100,000. Ten times the attacks cost 10.1, 10.4, 10.9 and 12.4 times the CPU.

I had written that no step scans, and took the excess for cache misses. That was wrong, and only instruction counts showed it. `lab/controller-work.sh` runs the plan under callgrind, with a webhook and Alertmanager.
These are the ratios from 1,000 to 10,000 victims, before and after:

| phase | a route each | all in one /48 |
|---|---|---|
| The campaign | 11.05, 10.18 | 24.06, 10.09 |
| Its ends and withdrawals | 11.51, 9.63 | 26.60, 9.35 |
| A restart | 9.68, 9.55 | 9.49, 9.46 |
| 100 more attacks | 3.69, 1.02 | 8.29, 1.01 |
| 100 idle ticks | 1.00, 1.00 | 1.00, 1.00 |

There were three scans. Victims that shared a route were all weighed again when one came: now only the heaviest and the newest 32 of each kind of request count. Each region's alert copied all its victims to name eight.
Each withdrawal searched the last 2,000. Hash maps and counters also replaced seven ordered indexes. What is left over 10 is the depth of the others. The changes were not measured apart, but the second column is the first scan's alone.
