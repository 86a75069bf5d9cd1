# Catching more of the thin floods

## The problem

Three seeds of the outside population gave 89.1% caught with guards and 84.4% without, against targets of 90 and 85. But a seed has 80 floods, half of which carry
nearly all the weight, so the mean of three is good to about 3 points (estimated). No change can be judged on that.

So we overlapped floods of 0.1 to 10 Gbit/s, 420 to a recording, cut the recordings down to the victims' blocks, and replayed them. All seeds were under 60.

| 0.1 to 10 Gbit/s | floods | before | after | from 1 Gbit/s, before | after |
|---|---|---|---|---|---|
| guards of four, caught | 840 | 91.7% | 93.9% | 99.8% | 100% |
| no guards and one liar, caught | 1,680 | 87.1% | 89.3% | 98.7% | 99.6% |
| no guards and a quarter lying, noticed | 420 | 86.8% | 88.6% | | |

An earlier figure of 70% for the last row did not come back: the old code noticed 88 and 91% on real processes.
Our own generator's floods, which are more often shaped like services, were caught as often as before.

## What each demand costs

Each was relaxed by itself. Points gained, without guards and with.

| relaxed | gain | kept? |
|---|---|---|
| No allowance for noise at the floor, for amplifiers' answers | 0.2, 1.9 | **Yes,** under the default floor. A guard's trimmed rate is half of the truth, and that floor keeps no service out |
| No allowance for calm among strays and sources | 1.1, 0.4 | **In part:** a normal of 0.1 no longer costs a whole sample. See also [floods that are over](floods-that-are-over.md) |
| A quarter of the doubt about a young normal | 1.1, 0 | No. With looser carpets it alarmed twice in calm, just as the collector became warm |
| Looser tests of a carpet's width | 1.0, 0.2 | No, for the same reason |
| One size to one port from 6 samples, not 40 | 1.3, 1.1 | No: that is a VPN |
| Fewer samples for sprays and full segments | 0.8, 0.2 | No |
| Keys picked at their first sample | 0.6, 0 | No: most calm UDP samples would pick a key |
| Four seconds for recency | 0, 0.1 | No |
| A digest of 16 bits for ports, not 8 | none | No. We had read the fifth row as collisions between ports, wrongly |

**Normals by length** gained most of what was missing from 1 Gbit/s. Those misses were carpets of one size on blocks that get much UDP or many ACKs anyway, whose whole normal
counted against the one size. Each key now has 32 shared counters of lengths. Liars can only add to them, and then the whole normal counts as before.

What is left is floods of under 3 samples a second, and small UDP under the ceiling.

## The false alarm in calm

One conference relay alarmed in 30 region-days. We took it for the liar's doing, but the honest routers carried about 660,000 packets a second, well over the ceiling. The liar had only
saved the loudest of them from being left out.

| option | why not |
|---|---|
| Let source ports that come back explain UDP, as they do TCP | At the alarm there were eight samples a router, too few to repeat (argued) |
| Cap the generator's surges | Real ones have no cap |
| **More room for a host that already serves** | Chosen: twenty times its normal, up to twice the ceiling. Crowds come to the hosts that have users |

A fresh 32 region-days then had two others. One source at 0.9 Gbit/s passed the ceiling by the luck of coarse samples, and above it a certain shape needed no more sources; the old code did the same. And
a scan borrowed exactly enough calm sources, because we had lowered the allowance for calm by most of a sample everywhere. That now holds only where calm is sparse. Neither cure cost a flood in the table above.

## Slow shapes, and the usual mix

Full segments need 128 samples, since an uploader may push only once in 64. Fewer would alarm on backups. So the flood is named no sooner, and instead the collector's calm stops at the
16th sample, for 0.5 s and once in a rise. The test is trimmed, so liars cannot cause it. Our first version also wanted the whole ceiling, and a drill showed that to take 0.27 s.

A host that got 30 times a cell's traffic in the usual mix raised an alarm with no victim. It is now named if it has 72% of the packets on most of the cell's links. A share needs no normal, so it
cannot be learned. At 60% a crowd of 2.5 times would have been diverted; the price of 72% is that a flood of four times can go unnamed.

That share was first asked of the host for as long as the attack lasted, and an outside check saw such attacks end in mid-flood. Drills of `lab/scenarios/mixed/`, one run each:

| once the attack is open | `thin-siege` | `flood-on-flood` |
|---|---|---|
| 72% still (measured by that check) | ended in mid-flood | ended in mid-flood |
| 40% | held | ended in mid-flood 4 times: a larger carpet beside it took the share down |
| **No share, if this tracker found the flood by its volume;** 40% to find it again after a restart | held | held |

Asking no share of any open attack was not built. A cold tracker weighs an open attack with no normal, so a cache's ordinary downloads could hold it open.

## Scans, once more

Another 16 region-days had one more scan. The allowance had not been the cause: lists of sources are cut short only in the scan's few rows, so calm makes up far more of the lists than of the samples.
Calm sources are now counted row by row. Both seeds are clean and no flood was lost, but no fresh calm has been run since.
