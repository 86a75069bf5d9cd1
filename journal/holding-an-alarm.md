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

**What that left.** A sampled cell of 12 whose liars deny needs five of its nine honest vantages. On a slow ramp the fifth stays near
its threshold for minutes, and its blocks differ from calm by about 0.7 deviations. Holding it for minutes means taking seconds to
let it go. I kept the quick clear, so about a third of such ramps still flapped, until the judge looked for a remnant.

In `thin-samples`, attack findings now end 0.5 s after the flood, where they took 1.0 s.

## A remnant, asked for late

I had expected the ramps to need a hold that grows with the alarm's age. Traces showed otherwise: the alarms that closed were often
under 2 s old, opened by the fifth vantage's luck. But in the gaps, five or more honest vantages nearly always scored 1 to 3 on the
flood's axis. Three denying liars and the quietest links kept the geometric median at zero, so the hold by distance never saw them.

Counting them is as safe from liars as any other count of f + e + 1. Done in every tick it would delay every clear, since a sparse vantage
takes a second to let go. But an alarm needs 2 s of clear findings anyway, and one attack finding restarts that wait. So the judge asks only
from 1.2 s on. Reading unknown instead was not built: a judge's silence does not stop the other judges' clear findings, and an attack finding does.

Ramps to +50% over ten minutes, cells of 12 at 1 in 1,000, liars denying; runs of 100 that read clear in mid-flood:

| remnant | runs |
|---|---|
| none | 39 |
| score over 2, asked from 1.4 s | 18 |
| over 1.5 | 8 |
| over 1.25, from 1.2 s | 3 |
| over 0.8, and for most of the last 10 s (kept) | 1 |

On 200 unused seeds it went from 76 runs and 168 flaps to 4 and 4. Of 1,200 faint and plain sampled floods on unused seeds, 41 took over 3 s to
clear where 40 had, all with liars claiming a flood. The longest went from 3.9 s to 4.3 s. With a mature baseline, 320 floods of +40% gave 81 for
78, and 5.1 s for 4.7 s.

- **A young baseline hid a cost.** Its doubt lowers every score, so chance remnants showed only after two minutes of calm: 3 of 320 short pulses
  cleared 1.4 s late. Hence the 10 s. With 3 s, the faintest floods flapped less, and 26 of 320 weak floods cleared late for 21.
- **I then let vantages go sooner** (h = 4), which halved the late clears. On floods too short for a remnant it doubled the false clears:
  201 for 93, in 1,000 SYN floods of +10% for 20 s. I took it back, and they are now 81.

## After a plain flood

Look-alike floods that ended in a crowd, under twice the shared noise, took over 3 s to clear in 21 of 640 trials. The flood's own axes
were let go at once. Two other things kept the alarm:

| cause | fix | late, of 640 |
|---|---|---|
| Added volume lets a shift in packet size or mix count in full. So the destination or UDP axis had a lasting level of about 1.5, which the sequential test takes seconds to end. | The end of a strong flood drops the levels of the other axes. | 4 |
| The region's own swing in UDP passed 0.4 of the distance threshold within the 2 s. | No hold after the distance has fallen to a quarter. | 1 of 1,280 |

Dropping the held axes too cured a cell whose baseline had been learned in a dip of UDP. On unused seeds 67 of 1,280 were late, some for good,
and now one is, at 3.9 s.

## Wrong guesses

- I gave precise counters a noise floor of 2 points. Shared noise lowers many blocks in a row without showing in their spread, so the test
  ended floods too readily: 15 flaps in 60 noisy ramps, against 5 with a floor of 3.
- With new random streams, one abrupt carpet of 2x took 154 ms in a cell of 12 with no witness to spare. I blamed the halving of UDP and
  made a step in volume count for more. Nothing changed, so I took it out. That link's own UDP share had dropped by half for a tick. The
  earlier detector takes the same 154 ms. In 6,000 such floods, UDP and carpet, one was late.
- The 112 calm cell-days of seed 57 were played while h was 4, and there was no time to repeat them. The spikes of seed 41 were played before these
  changes and after: each time one of 5,350 raised an alarm, a rate of 3.4 times.
