# What 0.7 costs

**The problem.** The manual's figures were [those of 0.4.0 and 0.5.0](figures-before-0.7.md), whose detection is gone. Even the evaluation's command no longer existed.

**The method.** 0.6.0 (`8f89cbd`) and the new code took turns, three times each, on an AMD EPYC VM of 32 cores that ran nothing else. Both got the same fresh seeds. Outside checkers judged every answer. Workloads ran side by side, each on its own cores and in its own network namespace. No fix was timed by itself, and no cause below is traced.

**The result.** Detection is as good as 0.6.0's, and sizes behind single guards are better. Collectors take 1.6 to 6 times the CPU soon after a start, and about twice the memory. Three workloads got worse: the carrier, the drill at a distance, and the drill of 100,000 vantages.

## Drills

The new code is `c51984b3`, and the seeds are 71011 to 71013. Each drill had 8 cores, and `growth` had 32. Times are the outside observer's, as median/p99/worst in ms. Memory is the largest server's. The generator's cores include its collectors. The machine waited for its host 103, 21 and 437 s in 0.6.0's rounds, and 16, 13 and 5 s in the others.

| drill | build | times | available, % | servers' cores | MB | generator's cores | its lag at p99, ms |
|---|---|---|---|---|---|---|---|
| `kestrel`: 320 floods | 0.6.0 | 73/85/102, 73/87/94, 78/191/408 | 100, 100, 99.93 | 0.59, 0.58, 0.67 | 63, 60, 88 | 1.8, 1.8, 2.1 | 12, 34, 545 |
| | new | 77/107/118, 77/101/117, 77/116/131 | 100 | 0.82, 0.85, 0.89 | 198, 203, 213 | 2.6, 2.6, 2.8 | 3, 3, 3 |
| `first`: 9 floods | 0.6.0 | 74/79/79, 70/77/77, 72/77/77 | 100 | 0.50, 0.51, 0.53 | 89, 54, 92 | 1.4, 1.4, 1.5 | 4, 2, 2 |
| | new | 72/75/75, 73/77/77, 72/76/76 | 100 | 0.42, 0.44, 0.44 | 58, 72, 58 | 2.0, 2.1, 2.0 | 2, 2, 2 |
| `breakdown`: all regions | 0.6.0 | 82/94/94, 79/83/83, 79/92/92 | 100 | 0.55, 0.54, 0.56 | 92, 85, 69 | 1.7, 1.6, 1.8 | 3, 4, 3 |
| | new | 84/92/92, 91/92/92, 92/108/108 | 100 | 0.44, 0.46, 0.48 | 52, 52, 52 | 2.3, 2.4, 2.5 | 3, 3, 3 |
| `drowning`: silenced vantages | 0.6.0 | 73/74/74, 75/124/124, 75/75/75 | 93.1, 93.2, 93.1 | 0.51, 0.48, 0.54 | 86, 49, 91 | 1.5, 1.6, 1.5 | 16, 844, 45 |
| | new | 73/73/73, 73/75/75, 74/74/74 | 93.1, 93.2, 93.1 | 0.43, 0.45, 0.49 | 73, 76, 72 | 1.9, 2.0, 2.3 | 1, 2, 2 |
| `junk` | 0.6.0 | 79/130/130, 79/106/106, 80/108/108 | 100 | 1.63, 1.63, 1.61 | 48, 91, 48 | 1.6, 1.6, 1.6 | 99, 11, 13 |
| | new | 89/99/99, 86/104/104, 84/116/116 | 100 | 1.41, 1.44, 1.42 | 95, 52, 54 | 2.2, 2.2, 2.1 | 7, 6, 6 |
| `starved`: 95% loss | 0.6.0 | not timed | | 0.33, 0.33, 0.35 | 91, 48, 90 | 1.1, 1.1, 1.2 | 4, 2, 3 |
| | new | not timed | | 0.37, 0.39, 0.40 | 53, 77, 95 | 1.7, 1.8, 1.8 | 2, 2, 2 |
| `disks` | 0.6.0 | 70/74/74, 71/76/76, 73/78/78 | 97.0 | 0.35, 0.35, 0.36 | 43, 42, 42 | 0.5, 0.5, 0.5 | 2, 1, 2 |
| | new | 72/96/96, 71/76/76, 71/86/86 | 96.9, 96.6, 96.8 | 0.42, 0.44, 0.45 | 40, 40, 45 | 0.9, 0.9, 1.0 | 41, 5, 14 |
| `wan`: at a distance | 0.6.0 | 129/166/166, 133/170/170, 126/178/178 | 100 | 1.35, 1.32, 1.28 | 49, 49, 49 | 4.1, 4.0, 4.2 | 87, 10, 159 |
| | new | 168/247/247, 169/235/235, 170/268/268 | 99.45, 97.5, 99.98 | 3.11, 3.03, 2.98 | 484, 538, 432 | 4.3, 4.4, 4.4 | 237, 97, 28 |
| `growth`: 100,000 vantages | 0.6.0 | 109/172/210, 111/193/431, 113/241/305 | 99.9, 90.4, 99.0 | 6.2, 5.5, 6.1 | 2,075, 1,782, 2,398 | 13.2, 18.7, 16.0 | 1,425, 23,069, 2,753 |
| | new | 234/1,113/1,444, 147/853/1,657, 140/909/1,589 | 85.7, 92.7, 93.5 | 15.2, 14.6, 15.1 | 1,271, 1,213, 1,391 | 14.0, 14.4, 13.8 | 15,008, 8,716, 6,357 |

These runs broke promises, and all others held.

| drill | 0.6.0 | new |
|---|---|---|
| `kestrel` | 12 late alarms in the third run, on a busy host | none |
| `drowning` | In each run, no alarm named a target of the flood on 60% of a region | none |
| `wan` | none | One late alarm in the first run and one in the third, which the drill timed at 247 and 272 ms against 240. In the second, too much unknown, and a server still said attack 5 s after a flood |
| `growth` | 11, 16 and 28 late alarms. In two runs, too much unknown, and a server said attack in a calm | 306, 190 and 147 late alarms. In each run, too much unknown, and a server said attack in a calm. False alarms: 9, 3 and 2 by the drill, and 7, 2 and 2 by the observer |

## From sFlow

The new code is `4f8a83d5`, and the seeds are 71021 to 71023. To fit the time, the mix played its 80 floods in eight regions, not four, after 30 s of calm, not 40. The harmless events had six regions and 30 s too, with their four slow streams in a run apart. The carrier had 40 floods, not 88, and the kills 26, not 32.
Cores and memory are read in the last seconds before the first event, so soon after a start with no baselines that they probably overstate a long calm. The machine waited for its host 48, 6 and 8 s in 0.6.0's rounds, and **1,076,** 32 and 20 s in the others.

| workload, and its cores | build | caught, % | sized, % | median, and worst, ms | collectors' cores | their MB | servers' cores |
|---|---|---|---|---|---|---|---|
| A kill at each onset, 4 | 0.6.0 | 100 | | 68/78, 69/80, 73/82 | 0.30, 0.38, 0.29 | 122, 125, 124 | 0.08, 0.10, 0.08 |
| | new | 100 | | 69/87, 68/80, 69/75 | 0.83, 0.60, 0.61 | 238, 242, 241 | 0.16, 0.10, 0.10 |
| Guards of four, 7 | 0.6.0 | 98.3, 95.7, 90.4 | 100, 98, 100 | 1,031, 923, 574 | 0.56, 0.68, 0.49 | 307, 331, 317 | 0.10, 0.11, 0.09 |
| | new | 98.3, 95.7, 92.2 | 100, 98, 100 | 947, 894, 576 | 1.79, 1.34, 1.28 | 594, 658, 626 | 0.23, 0.13, 0.14 |
| Single guards, 6 | 0.6.0 | 94.0, 91.4, 88.8 | 77, 89, 83 | 1,288, 1,204, 716 | 0.40, 0.51, 0.38 | 284, 293, 294 | 0.09, 0.11, 0.09 |
| | new | 94.0, 91.4, 88.8 | 95, 95, 98 | 1,226, 1,212, 713 | 1.28, 0.88, 0.88 | 546, 561, 559 | 0.23, 0.13, 0.13 |
| No guards, 7 | 0.6.0 | 94.0, 94.0, 90.5 | 95, 100, 100 | 1,649, 1,399, 899 | 0.70, 0.78, 0.63 | 560, 569, 556 | 0.10, 0.11, 0.09 |
| | new | 94.0, 94.0, 90.5 | 95, 96, 100 | 1,547, 1,354, 857 | 4.24, 3.09, 2.82 | 1,062, 1,092, 1,062 | 0.24, 0.13, 0.14 |
| Harmless events, 5 | 0.6.0 | | | | 0.41, 0.52, 0.39 | 268, 271, 274 | 0.08, 0.11, 0.08 |
| | new | | | | 1.39, 0.90, 0.94 | 466, 478, 483 | 0.19, 0.11, 0.12 |
| Slow streams, 3 | 0.6.0 | | | | 0.34, 0.38, 0.31 | 242, 248, 248 | 0.09, 0.10, 0.08 |
| | new | | | | 0.84, 0.60, 0.55 | 410, 421, 415 | 0.16, 0.10, 0.09 |
| The carrier, 32 | 0.6.0 | 100 | | 85/131, 92/142, 83/126 | 4.12, 5.04, 4.33 | 1,481, 1,484, 1,512 | 0.21, 0.23, 0.21 |
| | new | void, void, 100 | | 81/127 | 16.56, 13.61, 12.21 | 3,224, 3,845, 3,043 | 0.37, 0.36, 0.28 |

No valid run had a wrong verdict. All were 100% available, but for the new code's harmless events, at 99.46, 100 and 99.81%. Of the mixes' 540 floods from 1 Gbit/s, 0.6.0 missed one, and the new code none.

**The carrier.** The checker calls a run void if its routers fall 0.5 s behind. We first played all 88 floods on 24 cores, beside the drills, guessing that this left room. 0.6.0 caught all in two runs, at 88/165 and 85/128 ms, and its third was void by 1.5 s on a busy host. With `c51984b3` the routers fell 14, 14 and 42 s behind.

We then kept the daemons to 20 of 32 cores, and the routers still fell 21 and 18 s behind in two runs. Scored all the same, those had 0 and 7 floods named in time, 108 and 88 wrong answers, and an availability of 24 and 47%. The wrong answers that we read were late starts, late ends and stale victims, which late traffic alone would cause. This is how many of the 20 cores were busy in each 9 s, with any routers that ran there.

| run | 0.6.0 | new |
|---|---|---|
| 1 | 6.5, 10.5, 8.1, 5.4, 7.9, 6.6, 7.0, 7.1, 6.0 | 6.4, 16.8, 17.5, 17.0, 15.4, 14.9, 13.6, 13.7, 15.2 |
| 2 | 4.6, 8.6, 7.7, 5.6, 5.5, 5.9, 5.3, 5.1, 5.1 | 7.7, 17.1, 19.5, 19.7, 16.3, 19.2, 18.9, 19.2, 18.6 |
| 3 | 4.5, 7.5, 6.3, 4.5, 4.6, 4.3, 4.7, 4.3, 4.2 | 8.0, 16.5, 15.6, 12.2, 11.5, 8.8, 7.8, 7.6, 7.5 |

The next step is a profile of a collector's first minute, with the routers on another machine.

## Other runs

[The evaluation](../docs/evaluation.md) and [that of whole links](../docs/links.md#evaluation) ran at `c51984b3` in virtual time, without 0.6.0 beside them. Six seeds of `unguarded.toml`, with the default checks of invariants, had not finished after two core-hours.
We also tried seed 9103 of the mix, on which [the new code was once worse](bugs/least-baseline-hid-thin-answers.md). It shared three cores with those runs, and its routers did not finish, so it has no result.

**Not measured again:** separate machines, FastNetMon, real tools' traffic, a collector's cost for each sample, and long calms. Fixes after `4f8a83d5` are in none of these figures.
