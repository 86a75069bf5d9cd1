# Sums that say what they lack

Testers found five sums that read a missing part as zero or counted a part twice. Each could be made null, marked or exact. The options were argued from the code, and only the chosen ones were run.

| sum | options | chosen, and why | before | after |
|---|---|---|---|---|
| A host's drops inside a carpet | Subtract in the report; or count each sample once at the sender | At the sender. Subtraction would have mended old records too, but has no answer if the vectors overlap only in part, and leaves the carpet's own chart wrong. | 20.6 GB of 11.1 | 11.1 |
| Drops with steps missing | Null for any missing step; scale up the known ones; null below nine tenths | The last. The first blanks a long attack for one second, and scaling invents traffic just where a fault may have changed it. | 4.0 GB of 11.8 | null |
| Traffic of a rebuilt zone's past | Null steps; a mark | A mark with its date. Nobody knows which customers that zone carried, so nulls would hide every customer's past at the hubs. | half, unmarked | half, marked |
| A flood's peak over regions | Add all parts; add each region's largest; add those that were on together | The last, since pulses that never met must not add up. It is still an upper bound, as the parts may have peaked at different moments. | 3 attacks, 1.2 Mpps | 1 attack, 1.6 Mpps |
| A customer's size in a campaign | Let sizes pass their peaks; loosen the peaks' bounds; add up the measured sizes | The last. The others change figures that policies and restarts rely on. | 218 Gbit/s of 300, at 10 s | 304 |

## What went wrong

The list of customers left out the rows that no output had taken, on the ground that those could only turn `whole` into `part`. Once a controller's refusal could take all credit from the rule for bare SYNs, that was false. The unit tests passed, and a tester's script showed `unknown` beside 0 unmitigated.

The check of `/v1/customers` passed four runs of four before any change, at 24% low against a limit of 25%. Only its answers over time showed the bias.

## What it costs

Attacks whose first steps are lacking in a busy cell now have no bytes at all, where they had too few. Neither that share nor the added work in reports and senders was measured.
