# One rig, and the gate between claims and runs

## The problem

Collectors and judges were joined in memory in five places, and three of those had their own stand-in for the ledger.
The 233 tests of `lab/replay` bypassed the decoders, the budget, the links test and the node. So they missed the faults
between the parts, and independent tests, run by a model, kept finding regressions. A new tracker and a new fold were
about to replace most of that code, and nothing could give both designs the same traffic.

## The decision

`lab/rig` runs the real decoders, collectors, judges, nodes and ledger from datagram to verdict, in virtual time. Faults
are options of a scene, and a scorer holds the record against a truth that the cluster never sees. The daemons
can run either pipeline, so that every check of real processes can be made on both. [The switch](the-switch.md) has later figures than this entry.

Runs replace claims only when they pass **the gate:**

1. Every test of behaviour that was right is still right.
2. On fresh seeds they catch no fewer floods, raise no more false attacks, and are no slower in failovers and drills.
3. On long random stories, liars change nothing; outages, restarts and moves shift no flooded interval by over 1 s; and
   ten times the open attacks cost at most ten times the work, while an idle tick costs the same.

**They have not passed it yet.** They are right far more often than claims, and survive campaigns. They are dearer in
calm, a little slower for a single flood, and too dear for the drills' generator.

## Random stories

`rig gate --minutes 20 --seed 9001 --runs 3`. That is one hour in all, and less than the hours that the gate asks for.
The figures are failures.

| property | cases | claims | runs |
|---|---|---|---|
| nothing is wrong without faults | 224 floods | 20 | 0 |
| each flood has its own name | 224 | 11 | 0 |
| liars begin, hide, widen or hold nothing | 224 | 3 | 0 |
| same intervals in outages | about 280 addresses | 45 | 0 |
| in restarts | | 12 | 1 |
| in moves | | 15 | 3 |
| by wrong clocks | | 2 | 2 |
| nothing false under overlapping faults | 224 floods | 8 | 2 |
| cached floods named within 200 ms of their proof | 127 | 13 | 2 |
| cached floods are right | 127 | 137 | 1 |

Four of the six moved intervals are onsets of ramps that last minutes, which differ by 3 to 8 s. Some differ before any
nearby fault, so the likely cause is that a restarted tracker thins by another seed. The other two are one real fault: a
move joined two pulses that the other twin had heard apart.

| `rig gate work`, 300 and 3,000 open attacks | claims | runs |
|---|---|---|
| all work in 4 s | 1.0 and 20 s: 19 times | 0.25 and 3.8 s: 15 times |
| an idle tick | 4.4 and 75 ms: 17 times | 0.18 and 0.45 ms: 2.5 times |

Both miss. These were timed on a busy machine, and the excess is not traced.

## Real processes

Release builds on 32 cores, with a generator that shares no code with ours. The campaigns were run once each.

| | 0.5.0 | runs |
|---|---|---|
| 1 Gpps on 3,000 hosts: slowest victim; datagrams lost; unknown | 4.5 s; 17%; 13 s | 0.85 s; 0; 0 |
| the same beside a calm region: that region's slowest flood | 2,037 ms | 154 ms |
| 10,000 hosts | 4,074 never recorded | all within 2.2 s |
| a process killed at each onset, three seeds: median | 70, 70, 71 ms | 77, 76, 77 ms |
| p99 of those | 79, 85, 97 ms | 86, 90, 123 ms |
| collectors in calm, for 100,000 samples a second | 0.28 cores, 110 MB | 0.67 cores, 250 MB |
| drills, eight at once on 18 cores | 60 of 62 pass | 15 of 41 pass |

The failovers had cores of their own, but ran beside the drills, which took far more of the machine under runs. So
their p99 is uncertain. The drills overloaded their cores: their generators lagged by 24 to 1,700 ms, so that row
says that they are too dear, and not yet whether they are right. The generator plays both collectors of a pair in full,
because a run belongs to its owner. With claims it played one, and sealed each page twice. `laptop.toml` in virtual time
gave the same times to alarm with both, for 2.9 and 12.6 s of CPU.

## What the rig cannot show

Work takes no virtual time. The rig named 3,000 victims in 1.1 s while the real collector took 12 s for the median, since
that first second needed 2.7 s of CPU, and falling behind made the work grow. [collector-threads.md](collector-threads.md)
has the cure. Read the rig's `work` figures beside its times.

The drill also removed every `FLOODWATCH_` variable from its children's environment, so its first pass under the switch
had tested claims.
