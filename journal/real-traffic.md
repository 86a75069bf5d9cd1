# The scorer on traffic that our generator did not make

The scorer was calibrated on a generator that we wrote too, so the two could share a blind spot. We checked it on the
kernel's own TCP: two network namespaces joined by a veth pair, 400 Mbit/s downstream (`tbf`), segmentation offload off. Each
workload ran for 59 s under tcpdump, and each direction was played through a vantage with `examples/replay.rs`. The
packets and their dynamics are real. The demand came from a script, the round trip was near zero, and it is one link for
one minute: this finds kinds of error, not their rates.

| workload | packets/s downstream | deviation of a slot, over its mean |
|---|---|---|
| web: 600 connections a second, Pareto sizes, Zipf-like clients | 15,000 | 0.68 |
| bulk: four endless transfers | 32,600 | 0.07 |
| bursty: 4 MB every 2 s, over 100 connections a second | 4,100 | 1.9 |
| idle: a connection every 2 s, then one download of 60 MB | 760 | 5.9 |

The generator's default noise is 0.08 from tick to tick, so three of these are far rougher.

## Seconds as a witness, of 56, with no flood

Unsampled / sampled at 1 in 100.

| workload | first scorer, down | up | after the two changes, down | up |
|---|---|---|---|---|
| web | 1.35 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| bulk | 0.81 / 0.51 | 0 / 0 | 0 / 0 | 0 / 0 |
| bursty | 3.54 / 1.02 | 0.16 / 0 | 0.10 / 0.06 | 0.10 / 0 |
| idle | 1.84 / 1.83 | 1.23 / 0 | 1.74 / 1.73 | 0.25 / 0.41 |

We expected the volume axes to be the trouble. The learned deviation absorbed the web traffic's noise well. What fired was the
**destination** axis alone: one large download, or one of four flows winning for a second, moves the busiest prefix
with no more traffic in all. That axis now needs packets to outgrow bits. The video-like chunks last longer than a tick, so no
burst rule excuses them; a vantage now mutes such spikes once they are a habit that its cell does not share.

**Not fixed:** one download on an idle link is a witness for as long as it lasts. To that vantage it is a thousandfold rise
towards one prefix. Only the cell's margin keeps it from being an alarm, so vantages belong on links that carry many users, and a
cell should not be made of several views of one quiet link.

As a control, a UDP flood of 30,000 packets a second on top of the web workload's upstream made a witness, of the right
kind, within about 70 ms at either sampling rate (the onset is known only to some tens of milliseconds).

## Through real processes

- pmacct, six vantages and three servers (`tests/vantage/pmacct.rs`): clear after 3.5 s, an alarm that names the target 93 ms (144 ms in a later run)
  after a flood of 5 times began, clear 2.3 s after it ended, and unknown once pmacct stops. On two cores that two busy loops
  shared, the alarm took 164 and 191 ms.
- Four vantages whose wall clocks were stepped 5 s ahead and back, then 5 s behind and back, by a preloaded `clock_gettime`: the region read
  unknown within a second of each wrong step, clear at once after each return, and never attack.
