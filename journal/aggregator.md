# How a cell's reports are merged

**The problem.** A quarter of a cell may lie, and the flood itself silences honest vantages. The first design merged score
vectors with a geometric median and tested its distance from normal. A model made before this code showed three ways in which
that fails. `floodwatch evaluate traps breakdown` reproduces them with the real reporters. The figures in this section come from
that command, run by the evaluation's author on an earlier build; `docs/evaluation.md` has the current ones.

| trap | what was seen |
|---|---|
| A threshold learned from the merged vector | 10% liars moved the median 0.31 deviations: D² = 116 on its own spread, against an alarm at 30. |
| Liars are the majority of those heard | With 70% of honest vantages silent, the median alone called a calm cell attacked, and a flooded one clear. |
| A flood on part of the cell | On 60% of it, with nobody silent, the median alone said clear. |

The least share of liars that forced a wrong verdict, in a cell of 1,250 set to tolerate 25%:

| honest vantages silent | 0% | 30% | 50% | 70% | 95% |
|---|---|---|---|---|---|
| mean | 10% | 5% | 5% | 5% | 5% |
| trimmed mean | 32% | 25% | 20% | 15% | 5% |
| coordinate median, geometric median, cross-cell minimax | never | 45% | 35% | 25% | 5% |
| witnesses and distance, counted against the roster (kept) | 32% | 32% | 32% | 32% | 32% |

A median is better when everyone is heard and the flood is everywhere. Ours breaks just past f + e by construction, but in the
same place whatever is lost, and loss is what a flood brings.

## The distance threshold

The model's threshold was a fit for Gaussian noise. I took the proven bound instead, r (1 − a) / √(1 − 2a), since real scores
are far from Gaussian: nearly all are exactly 0. That has a consequence that I did not expect. The median can pass the threshold
only if more than f + e reports lie outside r, so counting those reports would be a sound test too, and a more sensitive one at
the same r. The median is kept because it makes r forgiving: if chance puts more than e honest vantages outside r, it still does
not move until about half of those heard do. The count stays as a cheap gate, so a calm tick computes no median to decide.

I began with r = 2.5 + 7/√n, from the spread of eight unit Gaussians. Measured on 800 vantages for 40 s, with liars raising:

| traffic | honest scores longer than 2 | longer than 3 | largest merged distance |
|---|---|---|---|
| calm, unsampled | none | none | 0.18 |
| calm, 1 in 1,000 | 0.01% | 0.0006% | 0.03 |
| crowds of +60%, 1 in 1,000 | 0.1% | 0.02% | 0.05 |
| 21x bursts every 0.3 s, 1 in 1,000 | 1% | 0.3% | 1.57 |

So r became 2 + 3.5/√n. Sampling noise would allow less. What stops it is noise that the whole region shares: with tails that
fall as x⁻⁴, I estimate that the 0.18 seen in ten minutes grows to about 2 in 90 days.

The margin e = 0.04 n + 0.3 √n is pinned from above in small cells: with 12 seats and half the honest ones silent only five are
left, so e is 1. That cell sets the budget for a single vantage, a false witness about one part in 100,000 of the time, and all
the scorer's thresholds follow from it. Large cells have slack that they do not use: in 2.5 simulated days, unsampled cells of 100
and 1,250 never had one honest witness (the evaluation's figure). Spending it would need a threshold that depends on the cell's
size, which a vantage does not know. The distance test recovers part of it.

## Found later

- **Flapping.** A slow ramp opened, closed and reopened its alarm at the threshold, and so read clear in mid-flood. A witness now
  holds down to a score of 2 for 4 s, and an open alarm down to 0.6 of the distance threshold.
- **The two seconds of calm** were first planned in the judge. They are in the ledger members, since a restarted judge does not
  know that an alarm is open.
