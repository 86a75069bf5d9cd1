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
The calm days were not measured again in time. The thresholds were chosen with the spikes known, so a fresh test needs another `--seed`.

## Slow clears under sampling

At 1 in 256 an alarm closed up to 1.1 s late. The slow view forgot an ended flood only on axes that had scored 30, and sampling noise kept
the others above the score that holds a witness. Now the end of a flood on one axis clears every axis that fell as far, and precise
counters need to have scored only 12. Attack findings in `scenarios/mixed/sampled-pulses.toml` end 0.3 s after each flood.
