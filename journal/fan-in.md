# Which judges get which reports

**The problem.** Three live judges for each cell would make 600,000 datagrams a second out of 10,000 vantages, and the kernel's receive
path is nearly the whole cost of judging. The arithmetic is about 0.1 µs a report.

At commit d095cb7, `cargo run --release -p floodwatch-reporting-trials -- fan-in` plays the real fleet in virtual time: 10,000 vantages, of which the liars' quarter is
silent. It passes every datagram through a loopback socket, and counts the thread's CPU time for receiving, opening and judging
calm traffic. A relay packs up to 14 sealed reports into a datagram for every judge, and holds them for up to 1 or 5 ms. It is one run
on a 32-core EPYC VM at a load of about 60, with no wake-ups counted, so read the ratios only.

| route | datagrams/s to 3 judges | their cores | relays' cores | alarm |
|---|---|---|---|---|
| ToAll(1) | 450226 | 0.520 | 0.000 | 65 ms |
| InTurn | 150075 | 0.126 | 0.000 | 65 ms |
| Relay(1) | 44940 | 0.160 | 0.206 | 65 ms |
| Relay(5) | 34195 | 0.169 | 0.186 | 65 ms |

**Kept: calm reports go to one judge in turn, and a new witness's to all.** It needs a third of the datagrams, and alarms no later, since no
alarm by witnesses waits for a calm report.

A relay cuts datagrams tenfold but saves the judges nothing over that, because each still opens every report. It moves the cost to another
machine and adds to it. It is also one process whose loss blinds a site, and that can delay all honest reports while passing the liars'.
Its hold did not show in the alarm, since at an onset its datagrams fill at once. Relaying in turn was not tried; it might pay
where packets are dearer than on loopback.

## What it costs

- A judge's newest calm report is up to 150 ms old, so a clear's lease is that much shorter, and a new judge needs three ticks.
- Loss bites sooner. With no notes, 80% loss leaves the cell unknown, where sending to all would not. See `repetition.md`.
- The saving pauses for the first half second of an attack, and a liar need not keep to it.

## Steady witnesses take turns too

At first a witness reported to all three for as long as the flood lasted, so the load tripled just when links are scarce. But a judge keeps each
vantage's newest report, so the same argument holds: only a *change* must reach all at once. Now a newly anomalous axis sends ten ticks' reports to all,
and the return to calm sends one.

| every region flooded for 8 s, three alternating runs on a quiet VM | datagrams/s | servers' cores |
|---|---|---|
| to all throughout (2a73a31) | 601,000 | 1.00, 1.05, 0.97 |
| in turn after ten ticks | 250,000 | 0.63, 0.60, 0.64 |

The worry was a flood that fills the link later, and takes the notes too. In virtual time, with 95% lost both ways from six different moments, five seeds
each, the alarm never lapsed with 4 ticks, 10 or 200. Ten were kept, since notes ask for repeats only after seven to nine. The slowest alarms under loss moved
by 2 ms or less in cells of 100 and 1,250. In cells of 12 they moved both ways: 147 to 100 ms at 80% loss, and 126 to 159 at 95%.
By arithmetic, not by test: if over 90% of reports and *all* notes are lost in mid-flood, the region now reads unknown until vantages notice the silence, within 20 s.

Judges that exchange whom they have heard were not built. They would make one judge's finding depend on another's being alive.
