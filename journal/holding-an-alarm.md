# Holding an alarm, and letting it go

**The problem.** Two complaints pulled in opposite directions. A ten-minute UDP ramp closed and reopened its alarm, and a sampled
clear took 3.04 s where 3 are allowed. The evaluation showed one case of each. A throwaway program that played the same trials on
hundreds of seeds showed both to be common: 29 of 48 sampled ten-minute ramps in cells of 12 read clear in mid-flood, and with liars
claiming a flood, attack findings outlasted half of all weak sampled floods by 0.9 s or more.

Both came from the slow view's window of 1.7 s. Near the threshold its score has a deviation of about 1.4, so it falls from 4.5 to 2
by chance. After a flood its ranks need a second to drain. No single hold threshold cures both.

## Options

- **Fewer witnesses while an alarm is open.** Not built. In a cell of 12 the margin is 1, so liars and one rerouted link would hold
  an alarm for good.
- **A higher clear quorum while one is open.** Not built: liars and one dead vantage could deny the clear.
- **A sequential test in the vantage.** Kept. The vantage keeps the mean of a rise since it began, and a CUSUM of the evidence that the
  rise is now zero. Until that passes h, the score may stay at the mean. The mean never raises a score, since bursts can lift a mean.

Trials are sampled at 1 in 1,000, in cells of 12. Flaps are in 60 ramps to +50% over ten minutes, with liars denying. Lingering
is after 300 or 400 floods of +50%, with liars searching for a way to prolong them: median / 99th percentile.

| rule | flaps | lingering, s |
|---|---|---|
| before | 119 | 0.99 / 1.29 |
| the test only ends floods, h = 4 | 307 | 0.29 / 0.69 |
| it also holds, h = 4 | 229 | 0.39 / 0.99 |
| h = 6 | 124 | 0.49 / 1.69 |
| h = 5, the score itself is held, and an ended axis returns at 2 | 52 | 0.49 / 1.39 |
| the same, but it must reach 4.5 again | 65 | 0.49 / 1.39 |

The second to fourth rows were measured with a first form of the [UDP fix](shared-spikes.md) that by itself made 182 flaps, so compare
them only with each other. The generator's random streams changed during this work, so tables here are not comparable either.

That left alarms opened by distance, which no witness holds. Flaps in 48 ramps, and lingering after 96 floods of 65 s with liars claiming:

| rule | sampled | UDP, twice the shared noise | look-alike | lingering, s |
|---|---|---|---|---|
| before | 101 | 16 | 9 | 0.89 / 1.19 |
| the test | 57 | 4 | 2 | 0.39 / 1.19 |
| and the judge holds to 0.4 of its threshold, not 0.6; a mean of 0.5 is still a rise (kept) | 29 | 1 | 0 | 0.39 / 1.19 |
| and h grows to 9 over a minute | 25 | 0 | 0 | 0.69 / 2.19 |

The last row buys little, and lets liars add a second. A look-alike ramp in a cell of 100 still flapped: noisy blocks restarted the
2.5 s that volume must last, which took three points off a vantage's score at a stroke. Lasting volume may now dip a little.

**What remains.** A sampled cell of 12 whose liars deny needs five of its nine honest vantages. On a slow ramp the fifth stays near
its threshold for minutes, and its blocks differ from calm by about 0.7 deviations. Holding it for minutes means taking seconds to
let it go. I kept the quick clear, so about a third of such ramps still flap, mostly once or twice.

In `thin-samples`, attack findings now end 0.5 s after the flood, where they took 1.0 s.

## Wrong guesses

- I gave precise counters a noise floor of 2 points. Shared noise lowers many blocks in a row without showing in their spread, so the test
  ended floods too readily: 15 flaps in 60 noisy ramps, against 5 with a floor of 3.
- With new random streams, one abrupt carpet of 2x took 154 ms in a cell of 12 with no witness to spare. I blamed the halving of UDP and
  made a step in volume count for more. Nothing changed, so I took it out. That link's own UDP share had dropped by half for a tick. The
  earlier detector takes the same 154 ms. In 6,000 such floods, UDP and carpet, one was late.
