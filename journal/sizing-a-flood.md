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

## Short NTP packets

Each long NTP answer ends in a short packet. The filter for `ntp` spares short packets, so a flood with many of them also needs the vector `udp`, and one with few must not get it.

| comparison | result |
|---|---|
| The short packets' rate against the long ones' peak | A ramp of one second got `udp`, since the peak lags. |
| The same, less three deviations | That ramp still got it, and a flood with 23% short packets lost it. |
| **Against the long ones' latest rate, and no name while it is in doubt** | Both are right. |
