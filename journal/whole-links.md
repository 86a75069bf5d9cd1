# One rule for whole links

**The problem.** The scorer of 0.3 had 18 files, most of the detector's 152 constants, and slots of 10 ms that real sFlow does not have. It alarmed on 13 of 28
harmless events in an independent sFlow generator: crowds, downloads, streams and failovers. `relearn` in mid-attack, or a restart with no
baseline, closed a live alarm. Once floods are found by victim, this test needs to name nothing, and need not be sensitive. It has to catch
floods with no victim, never be wrong, and supply the quorum for a clear.

## The rule

A class is over its limit at three times its normal plus a share of all packets. A CUSUM of the samples above the limit confirms it.

- **No slots.** A Poisson log-likelihood ratio is linear in counts and time, so a bucket of samples works for any span. The old rule took the best six slots out of a
  window. Now a second bucket must fill from traffic that passed 50 ms after the first was full. It confirms at the same seventh slot, and takes three lumps.
- **No model of crowds.** Letting each class triple replaces the compensation for crowds, the corroboration of one axis by another, and the axes of bits,
  sources and destinations. Those were the axes that downloads and streams moved.
- **Volume goes by the median alone.** Witnesses need only e + 1 honest links beside the liars, and a failover supplies those.
- **A quarter is always set aside.** With one tolerated liar, 16 of 250 links would have raised an alarm, and 27 silent ones denied a clear (worked out, not played).

## What each mechanism earns

Each was switched off alone, with victims left out. *Counters* is `evaluate --quick targets harsher`, whose demands were set for the far more
sensitive old scorer, so many are missed even with everything on. *sFlow* is five dumps of the independent generator through the real decoder: 178 harmless events, of which 84 are
harder than its own (up to 2.5 times the packets, bursts of 30x, services at a fifth of all packets), and 90 floods from 0.3 to 5 times. False alarms there are without / with a quarter
of the routers claiming a flood. Floods are with a quarter hiding them.

| change | counters: false | missed | late | sFlow: false | caught | also |
|---|---|---|---|---|---|---|
| none | 0 | 33 | 88 | 1 / 1 | 86 | the false one is 2.5 times a cell's packets |
| no wait between the buckets | 1,658 | 16 | 18 | 29 / 32 | 86 | |
| no share of all packets | 30 | 38 | 14 | 30 / 42 | 90 | |
| half the share | 0 | 30 | 27 | 4 / 6 | 90 | |
| no witness test | 0 | 136 | 81 | 1 / 1 | 86 | |
| no geometric median | 0 | 203 | 81 | 0 / 0 | 47 | |
| witnesses judge volume too | 0 | 32 | 89 | 1 / 13 | 86 | |
| no scores below a witness | 0 | 129 | 83 | 0 / 0 | 68 | |
| scores not capped by their neighbours | 24 | 33 | 82 | 9 / 9 | 87 | |
| scores not reset after a plain flood | 0 | 32 | 85 | 1 / 1 | 86 | findings outlast a flood by 0.1 s more at worst |
| no doubt in a first normal | 0 | 33 | 84 | 2 / 4 | 86 | |
| twice the doubt | 0 | 44 | 86 | 0 / 0 | 85 | |
| no hold at 85% | 0 | 37 | 92 | 1 / 1 | 86 | medians 14% and 9% slower on two dumps |
| buckets of 4, not 6 | 0 | 32 | 84 | 1 / 1 | 86 | |
| buckets of 12 | 0 | 34 | 91 | 1 / 1 | 86 | a median 60% slower on one dump |
| no least drain | 0 | 33 | 88 | 1 / 1 | 86 | it matters only at a few samples a second, which neither plays |
| no floor for the cell | 0 | 3 | 93 | 1 / 1 | 86 | in a cell of four links of 0.2 Gbit/s, 2 / 2 false of 47, against 0 / 1 |

The table is from a threshold of 2.6 times, a share of 30% for short UDP, and no wait for a victim. The scores' gain then went from 0.15 to 0.2, which was 22% faster on the sparsest dump. The floor looks costly here, but what it misses is small enough to have a victim.
On the generator's own harmless workload, four seeds of 47 events raised nothing, with or without liars.

Gone without being switched off one by one, since the scorer was written anew: the slow view's ranks, the levels, the habit of spiking, the plateau and its budget, the remnant, and all evidence of kind and target.
Most served floods near a threshold that is now far above them.

## Never learning a flood

A vantage cannot know that it is looking at a flood, least of all with no normal. So it learns only on a judge's word, which has three values.

- **A plain yes or no fails twice.** A carrier's region nearly always has an attack open, so a cold vantage would never start. And if all are cold, none can vote the alarm closed.
- So the word covers only attacks on whole links, and says whether the flood is a class. A cold vantage then leaves the classes out of its normal, and can vote at once.
  For the normal mix it waits until its packets halve.
- An order to relearn uses the lesson before last, since the judges' word can be a second behind an onset. `--force` is the one way out of an alarm that is really false.

## Wrong guesses

- **I scored the lowest of three blocks, and set the median's threshold at the limit.** That missed every flood of exactly 3x: each link is a coin toss there, and the median needs two thirds of the honest.
  Scores are now averages, and the threshold is 2.7 times: at 2.6, a cell of 12 alarmed on both of its rises of 2.5 times. That made a flood of 3x flap, so an open alarm holds down to 85%. Lowering the witnesses' own limit was not tried: a doubled link's sampled witnesses would join the liars.
- **I kept Minsker's bound as the threshold.** With a third lying it came to 3.1 times. Asking for q + e + 1 long vectors gives the same guarantee directly, so the threshold is one constant.
- **Short UDP had the same share as SYNs.** A time service with a fifth of a cell's packets then alarmed beside liars. It has 25%; 30% lost sampled carpets of +50%.
- **An attack was dated by its (f + 1)-th newest witness.** That stops liars from making it later, but not earlier. With 95% lost their old reports dated 8 of 10 floods before the onset.
  Stamps cannot pass the judge's clock, so the newest witness is safe both ways.
- **With no alarm open, I let witnesses learn at full speed.** A flood that reached a tenth of the cell every 36 minutes was then learned link by link, and never flagged.
  Traffic near its limit is now followed at 0.24% a minute, and other traffic at 1.2%, not 2.4%. Never following would let reroutes use up the clear quorum for good.
- **I took the median of those heard.** In a month of generated calm, a dozen reroutes alarmed: up to half of the entrances handed over all their traffic and fell silent, and most of
  the rest had tripled. Those not heard now count as normal. The price is that a flood with the normal mix reads unknown, not attack, when half of the roster lies or drowns.
- **A restarted link voted calm at once,** before it could have confirmed anything. It now watches for 32 samples first.
- **Being first is not a gain.** This test beat the one for victims by a tick at a single router, and its verdict named nobody. It now waits 40 ms, so alone it takes 113 ms and not 73. (On lone routers it came first in 6 of 16 floods with no wait, and in 0 of 28 with 30 ms.)
  At first the normal mix waited as long, which cost sampled look-alikes their deadline. They wait 20 ms. Large cells [no longer wait](onset-to-reader.md), and a witness on all packets [no longer scores in full](late-exports.md).

## Still open: the floor in an uneven cell

About one simulated run in 100,000 had a carpet of 5x in a cell of five flagged late or never. With no floor both such runs pass. The floor is shared out equally, so a quiet link's
fivefold can stay under its 80,000 packets a second, and such a cell needs three witnesses. A collector could lower each link's part by its size against the median link's. We did not build that: a
small service on two quiet links would then alarm beside one liar, and lone vantages know no median.

## The evaluation of 0.5.0

These figures are from `floodwatch evaluate`, and stood in the manual of 0.5.0.

### Harmless traffic

These events come from an independent sFlow generator, through the real decoder. Each was judged with no liars, and with a quarter of the routers claiming a flood.

| events | cells | count | alarms | with liars |
|---|---|---|---|---|
| crowds, downloads, streams, reroutes, failovers, new services and forgeries | 12 and 32 routers | 235 | 0 | 0 |
| up to 2.5 times the packets, bursts of 30x, services with a fifth of all packets | 12 and 32 | 84 | 0 | 0 |
| the first set again | 4 routers of 0.2 Gbit/s | 47 | 0 | 1 |

On generated counts, with every tolerated liar claiming a flood, `calm` raised no alarm in 2.5 cell-days. Nor did the 60 largest shared `spikes` of 310 cell-days.

### Late exports

The table counts false alarms in 169 runs of `stalls`, which plays real sFlow. All 12 routers of a cell are up to 2 s late at once, and catch up at 1.2 to 30 times the usual speed.
In half of the runs, a quarter of them claim a flood. The first figure of a pair is for exporters whose uptime field gives the time of sampling, and the second for those whose field gives the time of sending.

| the exports | no crowd | a crowd of 2x | 2.5x | 2.7x |
|---|---|---|---|---|
| are on time | 0 | 0 | 0 | 76 |
| stall once | 0, 0 | 0, 0 | 0, 1 | 88, 55 |
| fall behind slowly | 0, 0 | 0, 38 | 1, 66 | 94, 116 |

### The smallest flood

The table gives the least rise in packets that raises an alarm, in a cell of 1,250 routers of which a quarter deny the flood (`smallest`). The median link carries 200,000 packets a second.

| | within 2 s: exact | 1 in 1,000 | on half the links | within 150 ms: exact | 1 in 100 | 1 in 1,000 |
|---|---|---|---|---|---|---|
| udp | +40% | +50% | +70% | +50% | +70% | +125% |
| syn | +30% | +40% | +40% | +40% | +40% | +125% |
| amplification | +40% | +50% | +100% | +100% | +100% | +300% |
| carpet | +40% | +50% | +70% | +50% | +70% | +125% |
| mimic | +200% | +200% | none | +300% | +300% | +700% |

### Loss

The slowest alarm for a UDP flood of 5x, with a quarter lying (`loss`). The cell of 12 waits 40 ms for a victim. The cell had a finding all of the time.

| datagrams lost | cell of 12 | cell of 100 | cell of 1250 |
| --- | --- | --- | --- |
| 0% | 115 ms | 67 ms | 66 ms |
| 80% | 117 ms | 67 ms | 67 ms |
| 90% | 132 ms | 71 ms | 69 ms |
| 95% | 134 ms | 85 ms | 69 ms |

### Against other ways to merge a cell

The least share of liars tried that forces a wrong verdict, in a cell of 1,250 that tolerates 25% (`breakdown`):

| honest vantages silent | 0% | 30% | 50% | 70% | 95% |
| --- | --- | --- | --- | --- | --- |
| mean | 35% | 28% | 25% | 15% | 5% |
| coordinate median | never | 45% | 35% | 25% | 5% |
| trimmed mean | 45% | 35% | 28% | 20% | 5% |
| geometric median alone | never | 45% | 35% | 25% | 5% |
| cross-cell minimax | never | 45% | 35% | 25% | 5% |
| Floodwatch's rules | 32% | 32% | 32% | 32% | 32% |

![Verdicts of six methods, by the share of liars and of silent vantages](whole-links-breakdown.svg)

### Cost

A judge takes about 11 ns for each report, so 100,000 vantages cost it about 0.12 cores. The examples `cost` in `floodwatch-score` and `links_cost` in `floodwatch-judge` measure that.

### Misses

- In cells of 12, a flood of 2x with half of the honest vantages silent, or of 5x sampled at 1 in 1,000, sometimes takes 150 to 300 ms.
- A burst of normal traffic in a weak flood's first 100 ms delays it, to 260 ms at most.
- A sampled flood of exactly 3x with the normal mix can take over 2 s. It can be missed in a cell of 12, or where a third lie.
- A sampled carpet of short UDP at +50% can take over 2 s, or be missed in a cell of 12.
- In cells of 12, a carpet is often not named, and only the attack on whole links is recorded. A /12 or a /29 can go unnamed in larger cells too.
- When nearly half of a cell's routers hand over all their traffic, the region can read unknown. If the others triple and liars join them, they can be most of the cell and raise an alarm, though no run has shown that.
