# The searching liar, and what the evaluation found

**Problem.** Ten fixed strategies test what their author thought of. The promise is about any liar.

## How it searches

| option | verdict |
|---|---|
| gradients of the merged distance | They cover one of the two tests, and none of stamps, stances or targets. They would also be a second copy of the rules, out of date after each change. Not built. |
| search whole runs offline, then replay the best | The strongest, but each candidate costs a run, and it cannot be a strategy in a live drill. Not built. |
| try moves on clones of the real judge, every slot | Chosen. It follows the rules as they change, and costs 0.8 ms a slot in a cell of 1,250. |

A move is a report, the share of the liars that send it, and an offset for its stamp. Each slot tries silence,
three corners (largest flood, calm, abstention), the last best move and three mutations of it. The score is
the judge's finding, with the gauges to break ties so that it climbs while the finding does not move. For
steering it also seconds whichever innocent prefixes and wrong kind most honest vantages already name.

It looks one tick ahead, so it cannot plan a campaign against slow state such as the relearning budget.
`creep` and the staged floods cover part of that. It plays against a cell's first judge only.

A search that finds nothing proves nothing unless it can find something. So tests give it more liars than
are tolerated, and demand that it then raises, prolongs, suppresses, blinds and steers.

## What it found

**Within the bounds, nothing that moves a verdict**, in cells of 12, 100 and 1,250, at a quarter and at a third.

- For verdicts it is no better than the plain corners. Against a sampled flood of +25% in a cell of 200 it delayed the
  alarm to 2,208 ms, exactly as `suppress` did; silence gave 1,742 ms. I had expected it to find a better
  direction for the geometric median. It cannot: the distance test also needs f + e + 1 reports outside the
  honest radius, so the count decides, and for counts the corners are the best moves.
- It once beat them at steering. In 3 of 40 sampled cells of 12 it got a look-alike flood called `udp`, by seconding
  the few honest vantages whose samples leaned that way. The targets stayed right.
- It keeps attack findings alive 50 to 130 ms longer than silence does, by seconding the last honest witnesses.
- **Between the margin and the witness count, liars own the verdict.** With a flood on 10% to 35% of a cell of
  200 it opened and closed an alarm every 2.3 s. At 5% it could not raise one, and at 45% it could not close one.
  Those alarms named no target, even when it tried to steer, so nothing would have been scrubbed.

My first `flap` reversed as soon as its judge changed its finding, which the ledger's two seconds of calm would
have absorbed. It now waits them out.

## What the rest of the evaluation found

The detector's real faults came mostly from plain traffic with plain liars, not from the search.

| found | how | outcome |
|---|---|---|
| A slow ramp on two /24s named their whole /16 | `targets`, ramp to +50% in 30 s; three kinds of three | fixed: a wide prefix must be shown to be spread |
| Near the threshold an alarm closed and reopened in mid-flood | the same, sampled | hysteresis; a few cells of 12 still do it |
| A young baseline learned a look-alike ramp | 3x in 20 s, sampled, cell of 12 | fixed |
| A sampled carpet on a /16 was not named at one third | `evidence`, cell of 48 | fixed |
| A look-alike ramp to 3x in ten minutes was never flagged | `life` | fixed: the baseline's lag behind the ramp had been learned as noise |
| The third of three look-alike pulses was missed, though the first two had alarmed | a "none" in `smallest` that made no sense | fixed: spikes became a habit on a note that was older than they were |
| 12 false alarms in 112 calm cell-days | `calm` | see below |

## The calm days

Two and a half days had shown nothing, and cells of 100 had not had one honest witness, so I told the detector's
author that there was budget to spare. That was wrong. False alarms do not come from vantages that are unlucky
one by one, which the margin covers. They come from the tail of the noise that a region shares, which moves every
vantage at once, and which no size of cell averages away. The first full run had 12, from five such spikes: nine where
the UDP share jumped, three on volume alone. (I infer the causes from each alarm's kind, and from one seed alarming in the same
second in every size of cell.) One spike hit all six groups, since their runs share seeds; so the
sizes are not independent samples. The UDP share had been given its noise only minutes before. Without it the run would have looked better.

The scorer now caps a rise in UDP by the rise in volume. On replay that ends two of the three UDP spikes. The largest still
alarms, as amplification, since reflector traffic is a share of UDP. The two spikes of the rate remain: with tails that fall as
x^-4, a doubling is about a one-in-90-days event, and raising the look-alike threshold to 2.5x would make it five times
rarer (calculated, not run). The cap has a price: a UDP ramp of ten minutes now closes its alarm once, near the
threshold, which it did not before. A second full run was started, and stopped for want of CPU.

## Mistakes in the evaluation itself

- I first counted any clear finding inside a flood as a false clear. The ledger closes an alarm only after two
  seconds of calm, so that accused the detector of things that no reader could see.
- I first reproduced the learned-threshold trap on our own scores, and got D² = infinity at 5% liars: in calm
  most scores are exactly 0, so the merged vector has no spread at all. True, but no fair test of the textbook.
  The study now draws plain z-scores, and merges them with the shipped geometric median.
- The cross-cell rival first looked unbreakable under drowning. Liars made every calm cell look flooded and the
  flooded one calm, so the odd one out was still the right one. One honest cell in the trial removed the luck.
- With the geometric median across cells it also passed 4 of 8, by a tie-break: every point between two equal
  clusters is a median, and ours starts at the lower one. It now uses the midpoint, as the textbook does.
- Five 6x bursts a second raised alarms, and I took that for a fault. It is 2.25 times the volume, for as long
  as it lasts. The study now plays three a second, and `docs/evaluation.md` lists five as a limit.
