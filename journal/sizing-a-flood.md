# Sizes come from closed stretches of time

## The problem

0.5.0 took a flood's size from whichever window had passed the rule. That window is the lucky one, and a peak can never be taken back. In the rig, 60% of the steady floods in `coarse` and 72% in `unguarded` had a peak within 25% of the truth.

## The design

A track closes a stretch once it has 256 samples and has lasted 0.75 s, or else after 20 s. That many samples are good to 6%. Each router's packets are divided by the time in which it was heard. A figure from fewer samples can raise the peak only by its lower bound: three deviations lower at the onset, and two while a stretch is open.

On the same datagrams, 96% and 86% of the peaks are within 25%.

Fixed bins of one second were the plan. We did not build them, since a flood with ten samples a second would have a deviation of 32% in each, and the peak would pick the highest.

## What failed

| case | read | cause |
|---|---|---|
| 300,000 packets a second on a busy host with a ceiling | 426,000, and now 297,000 | The rule holds all of a host's traffic against its ceiling, and the first size was the rule's. |
| The same flood, through three routers | four entrances | A router was a witness from 1.5 times its baseline, however few its samples. It now needs four deviations too. |
| 1.5 million, beginning while 0.86 s of sFlow was lost | 9 million | The first datagram after the hole carries the weight of all of it, and that was divided by 54 ms. An independent test, run by a model, found this. |

For the last, spreading every sample over its datagram's span is simpler. But that also lowers the rate behind routers that only fill their datagrams slowly. So only the weight that makes up for lost samples is spread.

## A batch at the onset

An independent test, run by a model, sent a flood's first 0.15 s of samples together. The first size is taken over as little as 54 ms, so it was over twice the truth, and it stayed the peak.
The table has the worst peak in three layouts, for 1.5 million packets a second.

| change | batch of 0.15 s | of 0.25 s |
|---|---|---|
| None | 2.45 times the truth | 3.52 |
| The first size is at most the rate in the emptiest third of its time | 2.04 | 1.95 |
| **And the first stretch counts as 0.75 s long while the flood goes on** | 1.30 | 1.34 |

What is left is the batch's share of a closed stretch, and sampling. A smooth flood of that size now begins at a median of 71% of the truth, where it had 74%. The lowest of 60 fell from 51% to 23%.
We did not spread the first size itself over 0.75 s, since a first notice would then give a tenth of the flood.

Spreading every young stretch failed: pulses of 0.4 s read 37% of their size. So a batch in a later young stretch can still raise the peak, as can one in a flood that ends within 0.75 s.

## A batch that catches up evenly

A later independent test, run by a model, let a carpet's first 0.14 s come on top of its next 30 to 70 ms. Every third of that time is equally full, so the first size was up to 2.3 times the truth, and it stayed the peak. A policy from twice the truth would blackhole for that.

At the alarm these are the very samples of a flood of five times the size. A peak never falls, so nothing can get both right: the first peak must allow for some backlog. It is now at most the packets so far over their time and 250 ms more. The same bound replaces the first stretch's spreading over 0.75 s.

The table has ten such carpets, and 60 smooth floods each of 0.2 and 2 million packets a second.

| allowance | worst peak of the carpets | median first size of the smooth floods | their verdicts |
|---|---|---|---|
| None | 2.32 times the truth | 45% and 74% | 303 and 218 |
| 0.7 s, times the other deductions | 1.09 | 5% and 6% | 341 and 272 |
| 250 ms, times the other deductions | 1.09 | 12% and 14% | 326 and 264 |
| 150 ms, or the other deductions if those are more | 1.09 | 36% and 28% | 297 and 249 |
| **250 ms, or the other deductions if those are more** | 1.09 | 27% and 19% | 299 and 250 |

Multiplying was a mistake: it takes off one batch twice, and failed the test of the section above. 150 ms would fit this test alone. With 250 ms, a backlog of up to 0.4 s raises a first size by no more than it raises a closed stretch.

**Cost.** A first notice gives a fifth of a large flood, where it gave three quarters. A policy with a threshold acts about half a second later on floods of 1.4 to 5 times that threshold. The size now is as before.

### Making up for that

The first figure cannot go back to three quarters. At 54 ms such a carpet shows 3.6 times its size, so no more than 35% of what is seen may count. But most of the delay had other causes:

- The allowance ran from the first whole bin, and not from the onset. A stretch of one bin counted for a sixth.
- It was stricter for a young flood than for a whole stretch. A backlog of 250 ms now raises any figure by a third at most.
- The outbox sent a peak at once only if it had doubled, and otherwise a second later. In a flood's first second, a quarter is now enough.

The table has the median seconds from the alarm until the peak reaches a share of the truth, for 40 floods of 2 million packets a second, and in brackets of 0.2 million.

| | a third | half | 70% | verdicts |
|---|---|---|---|---|
| Before | 0.54 (0.55) | 0.55 (0.80) | 1.52 (1.55) | 164 (197) |
| These three, and a look at each bin for 0.25 s | 0 (0) | 0.31 (0.54) | 0.55 (0.80) | 196 (202) |
| The same for 0.5 s | 0 (0) | 0.31 (0.43) | 0.46 (0.71) | 202 (202) |
| **These three alone,** on 11 floods | 0 | 0.52: five at 0.27, six at 0.53 | 0.53 | |

The closer looks gain a quarter of a second for some floods, and cost a test of each flood of a campaign. So neither was kept, and a young flood is looked at every 250 ms as before.
The cost is up to one more version and verdict for each flood. A backlog of 0.4 s can now double a first figure, where it added a half.

## Short NTP packets

Each long NTP answer ends in a short packet. The filter for `ntp` spares short packets, so a flood with many of them also needs the vector `udp`, and one with few must not get it.

| comparison | result |
|---|---|
| The short packets' rate against the long ones' peak | A ramp of one second got `udp`, since the peak lags. |
| The same, less three deviations | That ramp still got it, and a flood with 23% short packets lost it. |
| **Against the long ones' latest rate, and no name while it is in doubt** | Both are right. |
