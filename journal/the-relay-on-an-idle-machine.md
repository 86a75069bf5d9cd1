# The relay on an idle machine

The switch was built on a machine at a load of over 100, where no drill says anything. So two commits were played on an idle one: 32 cores of an AMD EPYC, a release build, and checks that share no code with Floodwatch. Nothing ran in turn with 0.7.0, so these figures compare layouts and not releases.

## The drills

| drill | cores | f13d5a65, three runs | e4e179d5, one run | CPU seconds, the same |
|---|---|---|---|---|
| first | 8 | 2 held | held, p99 76 ms | 136 to 223; 103 |
| starved | 8 | 2 held | held | 163 to 246; 124 |
| drowning | 8 | 2 held | held, p99 74 ms | 108 to 159; 92 |
| junk | 8 | none held | held, p99 93 ms | 207 to 214; 190 |
| disks, breakdown | 8 each | all held | not run | |
| wan | 8 | none read clear in its warm-up | not run | 539 to 947 |
| wan | 32 | not run | held, p99 165 ms | 767 |
| growth | 32 | One gave no report. The others broke the deadline 1 and 3 times, and failed their readers 28 and 85 times | not over after 150 s, when it was stopped | 4,289 to 4,678; 4,393 |

The failures of whole cells came from no part of the relay. A cure for carpets amid spread traffic let a busy area void its block's baseline, and a calm tracker of 1,250 routers took 28 s of CPU where it had taken 17. That cure had been costed only on cells of 64 routers. **Cost a change to the tracker on a large cell too.**

A quarter to two fifths of the CPU of `wan` and `growth` is the kernel's. A lone vantage sends its pages to three owners, which answer. Two owners for a large cell, which the design allows, have not been built.

## The three layouts on the same floods

At e4e179d5, 256 routers gave 114,000 samples a second, with 80 floods and a quarter of the routers lying. Seed 9301 ran once in each layout, side by side on 6 to 8 cores each.

| layout | wrong | caught | median to the name | available | servers' cores | senders' cores |
|---|---|---|---|---|---|---|
| whole cells | 0 | 98.3% | 628 ms | 100% | 0.10 | 0.45 |
| split cells | 0 | 98.3% | 636 ms | 100% | 0.60 | 0.45 |
| lone vantages | 0 | 95.7% | 820 ms | 100% | 1.09 | 2.86 |

Split cells take 1.9 times the cores of whole ones, within the aim of twice. Lone vantages miss the aim of two points by 0.6, which has not been traced. Harmless traffic raised nothing in split cells, but left them 99.25% available, where the aim is 99.5. That has not been traced either, and the run had no whole cells beside it.
