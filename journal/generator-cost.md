# The generator's cost

## Problem

With 100,000 vantages on one machine of 32 cores, the generator took 19.3 cores and the servers missed their
deadline (not measured here; see [speed](speed.md)). In a profile of the whole machine, 42% was the generator's own code and 18% its
sending. The goal was 10 cores, and then to stop lowering the generator's priority. The workload was not to get any lighter.

**Both were missed.** The cost fell by a bit over a third, to between 11 and 15 cores, and the lower priority stays.

## How it was measured

The same work cost up to half as much again from one minute to the next, with the VM idle or not. So versions were run
at once: `cargo run --release -p floodwatch-synth --example play` pinned to one core for the code, and drills side by side
for the whole. Only figures within one comparison can be set against each other.

## What was kept

User time for 2,000 vantages over 24 s, as a share of the first version's. Each row has the changes above it.

| change | calm | flooded three fifths of the time |
|---|---|---|
| picks made only when the scorer reads them; a tick at a visit | 0.81 | 0.82 to 0.92 |
| five classes of packets drawn at once; the lesser prefixes on demand | 0.68 | 0.79 |
| picks kept in one word; carpets drawn by halving | 0.61 to 0.63 | 0.53 to 0.66 |

- **Picks on demand.** A calm scorer reads the picks of one slot in a hundred. `Measured` lets a source put them off. They
  have their own random stream, so a detector that reads more of them sees the same traffic.
- **A tick at a visit.** Vantages whose ticks end in one millisecond play five slots together, and the drill holds each datagram
  until its slot's true end. [The drill's journal](drill.md) had dropped this for a gain of a tenth. With less arithmetic left, it gave a fifth:
  3.31 cores against 4.10 at 25,000 vantages, in one run on a full machine, where the first version took 5.27. Notes are heeded up to
  55 ms late, which errs against the product. Availability was the same under drowning (93.5%), and 99.98% with 95% of reports lost.
  Evaluations still go slot by slot.
- **Independent counts.** A Poisson count split at random is a sum of independent Poisson counts, so a chain of five
  draws became one step of SIMD. The second to fourth busiest prefixes wait when none has one chance in 10^8 of passing the first.
- **Picks in one word.** This is the product's code. A flooded vantage scanned 256 picks for each target of each report, on branches that
  could not be predicted, and sorted 1,024 by a key. The change took 30% off a flooded fleet's time, and a hash of all its reports stayed the same.

The random streams changed, so the distributions were compared: 12 figures of a slot, over 800,000 slots of each of five kinds of traffic.
Means agreed within 1.2%, deviations within 2% and the 99.5th percentiles within 3.5%, with one exception. The count of IPv6 picks in a
sampled flood varies 3 to 4% less, and its percentile is up to 7% lower, since such picks used to be drawn with replacement.
`floodwatch evaluate --quick` missed 10 trials before and 8 after.

## What was not

| idea | result |
|---|---|
| touching a group's state first, so that cache misses overlap | 6% of the code's time at 30,000 vantages, for a method in each of five types that must follow their layout |
| one codegen unit | 4% in calm, none in a flood |
| 3,125 vantages in a process | 3.7 cores against 4.6 to 4.9 at 25,000, but a flooded process fell 126 ms behind |
| sending every 2 ms, or 3 | 3.9 and 3.6 cores against 4.6 to 4.9 at 1 ms. The split by phase, below, replaced it |

The guess that most of the time was cache misses was wrong at first: one thread took no longer for each vantage with 12,500
than with 1,250. It was chains of square roots and mispredicted branches. And a flooded slot cost six times a calm one, so the fifth
of the fleet that is flooded cost more than the rest.

## Splitting by phase

This was first set aside, since by count it saves no system calls. That missed the point. A process that plays one cell takes the whole of that cell's
flood at once, and falls behind just when its reports are being timed. Now ten processes share a long range, each with the vantages whose slots end in one
millisecond of the ten. Each wakes once a slot, and a flood's work is spread over all ten. One run each, of the first 17 s of the 100,000, with a drill of 10,000 running beside it:

| split | onset to the first finding, p50 / p90 / p99 | time to alarm, p50 / p99 | generator's cores |
|---|---|---|---|
| by range, sending every 3 ms | 73 / 106 / 199 | 130/266 | 15.2 |
| **by phase** | 72 / 78 / 94 | 120/156 | 13.8 |
| by phase, with 2,500 to a process | 81 / 100 / 150 | 153/211 | 12.3 |
| by phase, at the servers' priority | 77 / 93 / 111 | 191/304 | 13.7 |

## The priority stays

The first 12 s of the 100,000, in turn, with the VM 95% idle before each run. The host was slow then: earlier that day the first version had kept up.

| version | time to alarm, p50 / p99 | availability | generator's cores | its lag, p99 |
|---|---|---|---|---|
| first | 314 / missed floods | 59.0% | 17.7 | 5,341 ms |
| now | 130/200, 137/187 | 98.8%, 98.7% | 13.9, 14.7 | 49, 55 ms |
| now, at the servers' priority | 165/250, 152/235 | 99.6%, 99.5% | 14.7, 14.8 | 12, 12 ms |

With the VM busy, the same work took 10.8 to 13.1 cores. Over two fifths of what is left is the kernel making and delivering
a buffer for each datagram on loopback.

## One tracker for a pair

With runs, the generator took four times the CPU, and 26 of 41 drills failed on its lag. A run belongs to its owner, so it played both collectors of a pair in full.

| option | result |
|---|---|
| Play one collector only | Half the load on the servers, and no second owner in the fold: an easier drill |
| Give the twin an outbox of its own, fed from the first one's batches | Its heartbeats would vouch for runs whose ends still wait in the other outbox |
| **The twin repeats each page as another owner.** The first collector gets a receipt for the lower of their marks | Chosen. The servers get the same pages, and a batch is repeated until both copies are held |

Side by side on busy cores, the generator then took 1.1 to 1.5 times the CPU of 0.5.0's: 3.3 s against 2.2 for `laptop.toml`, and 32 against 23 for 10,000 vantages.
The twins now never disagree, as with 0.5.0. Drills with `[routers]` run two real collectors.

Senders that forward are still three or four times as dear. Their 20 s of past, which no judge hears, went on repeating excerpts at the full budget, so it is now played with the least budget.
A process also takes fewer of them.

Eleven drills at once on 8 cores, and then seven, told us little: a drill takes most of a core. The same scenarios in virtual time showed in minutes what the drills had hidden behind lag, which was
[split cells that read unknown](forwarding.md#what-real-processes-and-the-drills-showed).
