# What the tracker cost in time and work, and what was won back

## The problem

The tracker could replace 0.5.0's detection only if it was no slower. With a process killed at each onset, its median was
77 ms against 70. Calm collectors took 2.4 times the CPU and the memory. With 64 regions and 125 readers, alarms were
10 ms later. And a large new flood in a campaign took up to 386 ms.

Times are from release builds on an idle machine of 32 cores, in turn with 0.5.0, unless they are called virtual. The
machine that we worked on was so busy that even its reserved cores gave 0.5.0 a p99 of 380 ms, so it served only for profiles.

## The seven milliseconds

We split each alarm at the collector's first urgent datagram, by a capture on loopback, and replayed the same 120 floods in virtual time.

| cause | cure | gain |
|---|---|---|
| 0.5.0 read its sockets every 1 ms while a flood lacked only time. The tracker never asked for that, so it read every 4 ms. Link pages also waited for a step of 5 ms | The tracker tells its *haste* | 77 to 70 ms, against 68 for 0.5.0. The first figure had kills and busy neighbours, so part of this gain is theirs |
| A thirty-second of the samples at each end may be a trickle. 0.5.0 counted that for each router, where it seldom came to a datagram. The tracker counts it over all routers | Strays that lie within 3 ms of the rest are the flood's own | 71.6 to 69.4 ms in virtual time, against 69.8; with no allowance at all, 68.7 |

We had suspected the outbox, the fold's pace and the recorder's thread. All of those, with the commit and the reader, take 3 ms.
Dating samples as 0.5.0 did changed nothing. Counting strays by router again would have been as fast, but two stray samples
on routers with 30 of a burst each then pass for its start (argued).

## Calm

For 100,000 samples a second, each sent to two collectors with eight cells each, from the 63rd second on:

| | readers | weighers | saving | cores in all | wake-ups of weighers a second | MB |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.22 | | 0.003 | 0.22 | | 130 to 150 |
| at first, on the busy machine | 0.15 | 0.32 | 0.02 | 0.50 | 4,500 | 400 |
| a small cache of listings; a cell may wait 20 ms unless a gauge is full | 0.16 | 0.21 | 0.03 | 0.40 | 3,300 | 250 to 320 |
| unless one key's gauge is full twice in 50 ms; a fetched table of loud routers; boxed keys; logs that grow by a quarter | 0.13 | 0.14 | 0.03 | 0.30 | 1,070 | 270 |

The changes in a row were not timed apart. In the first profile the cache of listings was 12%: each tracker had 2 MB of it, and
each sample missed. A sample's search among its key's loud routers was 35% of the counting, the scan for its quiet areas 10%,
and the tag of the key's slot, which lay in another cache line, 11%.

The middle row was a wrong guess. We took a full gauge for rare, but each calm cell has 25 a second after a minute, nearly all of single samples.
Staying keen while a region had any open attack was another. It tripled the CPU of 64 regions that always had three, so now only an outbox with news to send is keen.

**Memory is still about twice 0.5.0's.** A cell with 12,000 samples a second has 17 MB of logs, 13 MB of counters and 6 MB of keys.
A logged sample takes 48 bytes, since it has the whole address and time, and may be in four logs. A counter takes 12. Halving either changes
every reader of them, and was left. A cold start is dearer too: at 20 s it takes 0.46 cores against 0.26, since every busy block has risen and is weighed.

A snapshot held the tracker's lock for the whole copy, every 5 s. It now gives way after each quarter of a millisecond. That gain was not measured.

## Many readers

The servers were not late. The drill's one thread for 125 readers scanned each update, with 64 statuses, once for each of 250 streams, and
dated the arrivals after that. It now knows an update by its bytes, as it had known 0.5.0's events.
Together with the changes above, the median was 83, 86, 86 and 82 ms against 82, 82 and 83, and the p99 232, 218, 274 and 231 against 232, 235 and 224.
In the third run the generator stalled for 200 ms. The collectors take 2.4 cores there, against 1.2.

## A large new flood in a campaign

We logged when each such flood was named, sent, received, folded and applied, and each step of over 4 ms. The rule needs 85 to 165 ms for these, since their routers take 33 to 55 ms to fill a datagram.

| cause | cure | before | after |
|---|---|---|---|
| Advancing a flood was charged as 64 samples, and cost as much as 1,000 | Charge for its tallies | turns of up to 908 ms; named after 388 | 56 to 162 ms; named after 172 |
| An urgent flood was folded in one round with the bulk of seven other regions, and lost its slot twice | Bulk joins another region's slot only up to 96 KiB | 214 ms from receipt to commit | 63 to 120 ms |
| A campaign's sizes change in waves, which filled whole folds | Changes get a quarter of a fold at most | new floods in eight campaigns: 259 and 192 ms | 183 and 178 ms, on a later commit |

What is left: a fold costs 24 µs a victim with a flat profile, and cannot be interrupted. A checkpoint of 16,000 open attacks holds the node's thread for 30 to 80 ms.
A new run leaves only after its turn has advanced other floods, which takes some 8 ms. We wrote a poll that returns early, and dropped it:
a flood that is found in a backlog must be ended in the same poll, or it is shown as open.

## Work by the number of open attacks

`rig gate work` had given 15 times the work for ten times the attacks, on a busy machine. On an idle one it gives 9.5 and 9.6. No instructions were counted, since these machines have no counters.

**An idle tick is not the same:** 160 µs for all servers with 300 open attacks, and 320 to 340 with 3,000. Each open attack's size now comes to each server every second, from both collectors.
With only 300 of those sent, the ratio fell from 2.0 to 1.3 and 1.8, in two noisy runs. So sizes are a part of it.
To trace the rest, callgrind counted the node's instructions in 4 s with one size in each round, heartbeats included: 57 million with 300 open attacks, and 70 million with 3,000.
That leaves out two things that do grow. The test's stand-in tracker repeated every run, which a real one does not. And a judge that owns runs, as in a split cell, writes its outbox whole: 24 and 162 million.
A bound on sizes would meet the property by showing stale ones, to save 0.1% of a core on each server. We did not take it.

## The gate, on real processes

An outside generator played each workload to both releases. All but the carrier and two of the runs across sites ran side by side, on cores of their own, and not in turn.
Each figure is one run. The first table is of `c0f1f3d1`, just before the old pipeline was deleted, and the second of `185775dc`.

| workload | 0.5.0 | tracker |
|---|---|---|
| A kill at each onset, two seeds: median; p99 | 68, 68; 78, 104 ms | 67, 69; 79, 82 ms |
| The population of attacks: caught; median; wrong | 97.4%; 1,276 ms; 0 | 97.4%; 1,268 ms; 0 |
| The same behind lone vantages | 95.7%; 1,327 ms; 0 | 97.4%; 1,346 ms; **3** |
| The same with each cell split over all collectors | 95.7%; 1,265 ms; 0 | void |
| Harmless events behind lone vantages: false attacks | void | 0 |
| Five drills from counters: medians | 70, 73, 72, 71, 78 ms | **74, 75, 77, 71, 80 ms** |
| Their p99 | 73, 76, 75, 74, 80 ms | **76, 90, 84, 81, 88 ms** |
| A drill across sites, with a deaf server | passes; 126 ms | **fails;** 164 ms |

| workload | 0.5.0 | tracker |
|---|---|---|
| The carrier, 88 floods: median; p99 | 82; 119 ms | 84; 115 ms |
| Its cores and memory in calm | 4.2; 1.6 GB | **6.9; 3.4 GB** |
| Harmless events: false attacks | void | 0 |
| The drill across sites: median; availability | passes; 126 ms; 99.99% | **fails twice;** 134 ms; 98.4% |
| 2,000 hosts in each of eight regions | not run | passes twice |
| 3,000 hosts | not run | named in 0.84 s; **routes take 296 ms,** and 179 in an earlier run, against 100 |

Of the three wrong records we kept only one: a carpet that was not ended in time. In the drill, servers still said attack 5 s after a flood on whole links. Neither is traced.
A run is void if its generator falls 0.5 s behind. The host stalled the machine in most of those, but the tracker's runs with split cells were all void, so that layout is not measured.
The storms with failures, with outages and beside a calm region passed once each, on an earlier commit. In one overloaded run of the eight regions, an innocent /24 was named for GRE.
