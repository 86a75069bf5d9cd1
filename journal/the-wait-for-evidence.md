# The wait for evidence

**Problem.** [On the carrier](where-the-time-goes.md), a large flood waits 81 ms at the median until its samples make it an attack: 72 ms through under 50 routers, and 86 through over 600. The limit was counted as 55. We suspected the reading and the retests of the other 17 to 31 ms.

**Nearly all of it is the time in which routers fill datagrams.** The rule was left as it is, and the limit was counted too low.

## Three measurements

Each has one cell of 1,112 routers with 100 to 200 calm samples a second each, and floods of 10 to 20 Gbit/s as on the carrier. Figures are medians in ms from the onset, with no distance.

| | 22 to 50 routers | about 150 | 600 to 1,112 |
|---|---|---|---|
| A model of the rule's timing alone, asked every millisecond (25 floods each) | 65 | 71 | 89 |
| The rig, to a reader, in steps of 1 ms (60 floods each) | 69 | | 84 |
| The rig, in its usual steps of 5 ms | 70 | | 85 |
| Real processes on a busy machine, until the turn that names it (60 floods in all, two runs) | 71, 74 | 80, 81 | 86, 86 |

The model has Poisson samples, eight to a datagram, and the rule's two trimmed dates. It has no collector at all. Its widest floods are slower than the rig's, so it is good to about 5 ms. The real runs' first column reaches up to 100 routers, and their generator was up to 7 ms late in a typical flood. Naming then took 3 ms more. Later runs are left out, since the machine's load rose to several hundred: their medians to a reader were 116 and 329 ms with the new reading, and 147 with the old. The first runs had 98 against 102.

In the model the wait is made of:

| ms | 30 routers | 150 | 800 |
|---|---|---|---|
| Until enough routers have sent a first sample | 2 | 2 | 6 |
| A burst, with room for jitter | 55 | 55 | 55 |
| Until enough have sent a datagram that began after that | 7 | 13 | 29 |

A flood through 800 routers adds about 15 samples a second to the 150 of each, so their datagrams still leave every 45 ms. A sample is known only to lie between two of those. So the limit for a sure date is 55 ms and about one datagram's time at the quickest routers, and the export's 5 ms come on top.

## What is ours

Reading five times as often gains 1 ms in the rig. On real processes the weigher was busy for half of the time from 55 ms to the name, mostly with retests. A retest that cost nothing would gain 3 to 5 ms on that machine (*inferred*).

## Options that were not taken

| option | gain | why not |
|---|---|---|
| Allow a trickle of 1 in 256, not 1 in 32 | In the model 0, 0 and 7 ms | Two or three stragglers behind a wide burst would name it |
| Hold the trickle against only those routers that have sent since the burst | At most the same | The same, if the stragglers pass quick routers (argued) |
| Date a sample by its place in its datagram | Up to 20 ms for the widest (argued) | Calm samples are the only clock there, and at 150 a second one router in five has none in 10 ms. So a burst that is loudest at its end leaves its samples last as often as a thin flood does. Nor does sFlow promise an order |
| Less than 5 ms for jitter | Up to 4 ms | Lateness of under 12 ms is taken off no date, so this is all that keeps a jittered burst from lasting |

An operator can shorten the wait: routers that sample more finely, or send smaller datagrams, fill them sooner.

## Wrong guesses

- That batching, polling and retests held a third of the wait. They hold a few milliseconds.
- That the first samples are in a hurry. Calm traffic now waits [up to 25 ms](reading-in-long-sweeps.md) to be read, and the real runs above had that.
