# False alarms from noise that a region shares

**The problem.** The margin allows for vantages that are anomalous each by its own chance. When a whole region's traffic jumps, all
are, and no count helps. 112 calm cell-days had 12 false alarms, from five spikes of the generator's heavy-tailed shared noise:
nine in the UDP share, three in the rate. With four times that noise, the tour in `evaluate harsher` had 35.

Higher floors everywhere would have cost the sampled floods that are nearest their limits. So each fix asks what a flood has that a
spike lacks.

| step | false alarms in the noisy tour | the two spikes saved from the calm days |
|---|---|---|
| UDP capped by the rise in volume (measured earlier, by others) | 35 | both alarm; the UDP one now by its reflector ports |
| any class counts half without added volume; UDP also without another packet size, a target, or more than a crowd | 16 | the UDP one is quiet |
| "more than a crowd" counts once, not three times | 10, of those replayed | |
| volume under about 2.8 times must last 2.5 s | 4 | both are quiet |

The first cap was right but narrow: a crowd lifts it, and the same spike came back on another axis. I halve an unsupported rise and do
not drop it, or a carpet with the normal packet size would be invisible below +69%.

The last step gives way as sampling noise grows. Sampled look-alikes in cells of 12 already take 1.5 of their 2 s, so sparse vantages keep
the old threshold, and a sampled cell stays exposed to a spike in its rate.

**The price.** An unsampled flood of +50% is flagged in up to 188 ms in a cell of 12, where it was 98; its limit is 2 s. A ten-minute ramp to
+50% is flagged after 240 s, where it was 191 before any cap. [Evaluation](../docs/evaluation.md) has the smallest floods.

## Counting alarms that rare

Three reruns of 90 days never finished, and a finished one would have said little: zero or one alarm. But the shared noise is a function
of the seed and the second alone, and a day of it takes 10 ms to draw, against a minute or more to play a cell of 12. So I searched
20,000 days for spikes, and played a fresh cell through each, from a minute before. That became `evaluate spikes`. It assumes that
smaller spikes, and chance in single vantages, raise nothing; `evaluate calm` is the check on that.

Alarms / spikes played, in cells of 12 with liars claiming a flood, by the spike's peak. No spike under 2 raised one in these cells.

| spike | sampling | 2 to 2.3 | to 2.6 | to 3 | more | after the fixes below |
|---|---|---|---|---|---|---|
| rate | 1 | 0/47 | 0/44 | 21/22 | 6/6 | 2, above 3 |
| packet size | 1 | 0/35 | 0/40 | 6/27 | 5/6 | 0 |
| UDP share | 1 | 0/40 | 0/45 | 0/18 | 0/3 | 0 |
| UDP share | 1,000 | 19/40 | 42/45 | 17/18 | 3/3 | 4 |

All spikes from 2.3 up were played, and about a third of those from 2. That makes one alarm in 500 days unsampled, and one in 150 at 1 in
1,000. A run of 90 days would have passed more often than not, with two defects left in:

- **Volume that crept up passed the fast view,** which cannot tell the top of a swell from a step. It now measures from the lower of the
  last two blocks. The lowest of three was 100 ms staler, and left 8 alarms where two left 1. A higher threshold was the other option,
  but every look-alike of 3x would then wait for the slow view. Now only those that take 200 ms or more to arrive do: a ramp of
  half a second is flagged 1.2 s after its top, where it was 0.1 s. To keep those inside 2 s, the slow view's allowance for a spike
  went from 2.8 to 2.7 times.
- **Sampled vantages gave UDP the benefit of the doubt,** since one slot cannot show whether volume rose. But in such a spike the other
  packets give way, which a flood does not cause, and a few blocks show that well. The doubt is now withdrawn in proportion.

My first form of that fix cost floods twice over, and only runs on hundreds of seeds showed it. Measured against the baseline, which
follows a slow flood's volume faster than its mix, the others seemed to give way, and 3 of 20 slow ramps were never flagged. It is now
measured against the last minute's mean. And with no dead zone, noise made 4 of 400 weak sampled floods late, where none was. With one
block's deviation as the dead zone it is 5 of 1,600, against 4 without the fix.

On the final code and an unused seed, 112 calm cell-days raised no alarm, and nor did the spikes of 13,950 more. The table above would predict
one or two of the latter, so that zero is partly luck.

Shared noise of 8% in a crowd still alarms, in about 15 of 200 cells of 100, all by distance. Counting volume as lasting only from 1.9
times made no difference, so I took that out. Five bursts a second, and liars beside a tenth of links rerouted, I left alone: the first
does more than double the volume, and the second is more honest witnesses than the margin.

A later trace of those alarms showed that I had the cause wrong. They are on the UDP axis, not on volume. The baseline had been learned in
a dip of the region's UDP share, and the crowd let the difference count in full. In cells of 40 with liars claiming a flood, a crowd 20 s after
the start raised 24 alarms in 300 runs, and one at 200 s raised 1 in 150. The baseline's doubt takes its blocks as independent, and shared noise is not.
Measuring it between seconds is the likely fix. It is not built: it changes every young baseline's thresholds, and what a vantage saves.

## Slow clears under sampling

At 1 in 256 an alarm closed up to 1.1 s late. The slow view forgot an ended flood only on axes that had scored 30, and sampling noise kept
the others above the score that holds a witness. Now the end of a flood on one axis clears every axis that fell as far, and precise
counters need to have scored only 12. Attack findings in `scenarios/mixed/sampled-pulses.toml` end 0.3 s after each flood.
That was not enough for sparser samples: see [holding an alarm](holding-an-alarm.md).
