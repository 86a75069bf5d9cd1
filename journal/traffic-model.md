# The traffic model

**Problem.** Every figure for the detector is only as good as the traffic under it, and the same project
writes both. The generator had to be at least as rough as the scenario format says, be written without
looking at the scorer, and still run 100,000 vantages, or 90 cell-days, on one machine. It was written
before the scorer existed, and has changed once since, to be rougher: the UDP share had no
noise, which the detector's author pointed out.

## Counts, not packets

Ten thousand vantages at 200,000 packets a second cannot be played packet by packet. Two other ways:

| option | why not, or why |
|---|---|
| a mean for each counter, plus Gaussian noise | At 1 in 1,000 the median vantage sees 2 packets in a slot. Gaussian counters would give it 0.06 SYNs, where a real one sees none or a SYN share of 50%. That is exactly where a detector fails. Not built. |
| draw the counts that a sample would give: Poisson for the total, then a chain of binomials for protocol, class, sources and prefixes | Chosen. The counts of a slot always agree with each other, and sampling noise needs no model. |

The exact samplers of `rand_distr` need a set-up for each mean, and here every draw has a new mean. So
`draw.rs` inverts the distribution below a mean of 10 and uses a skew-corrected normal above it. A test
compares its tails with the exact samplers. That test caught the first version giving 0.18% beyond three
deviations of Binomial(20, 1/2) where 0.13% is right: rounding to a whole number adds a twelfth to the variance.

## What "8% noise from tick to tick" means for 10 ms slots

The format gives the deviation over a tick, but the scorer sees slots.

- Independent slots need 18% each, and a rule that wants seven high slots in a row averages them away.
- One level for the whole tick gives slots of 8%, which look too clean to a scorer that learns their spread.

Each is kind in its own way, so half of the variance comes from each. The held level needs a gain, since a
tick straddles two levels; a test checks that a tick's deviation is the scenario's. The tails fall as
x^-4, from a normal divided by the fourth root of a uniform: two square roots, where Student's t needs a gamma draw.

The format speaks only of the rate. A mix that never moved would make SYN floods trivially visible, so the
same two noises also move the UDP, SYN and reflector shares, packet size, senders and the busiest prefix.
Busy prefixes are partly shared across a region, because that is what lets liars second an honest mistake.

A look-alike flood with no named targets keeps the normal destinations too. Aimed at a drawn prefix, it
would show on the destination axis, and would no longer test the volume axes.

## The same in any number of processes

Each vantage has its own random stream. Shared noise cannot come from a stream, since processes start at
different times, so it is a line through values hashed from the seed, the region and the Unix second.
Datagram loss has a stream apart from traffic, because notes change how many datagrams there are.

## Cost

User time for a cell of 12 over two hours, with its three judges, on the busy 32-core VM:

| step | ns for each vantage-slot |
|---|---|
| first version, at a load of 96 | 700 |
| the same binary, at a load of 50 | 510 to 570 |
| signed conversions, inlining, no `ln_1p` | 490 to 520 |

I expected the conversions to matter more: the time is the latency of a chain of square roots, since each
binomial needs the count that the last one left. The larger gain for big fleets came from working out the
scenario's tables once for a cell instead of once for a vantage, and from giving no traffic to liars that
never look at it. With the detector's own savings that took the generator for 100,000 vantages from 22.6 to
17.6 cores, sockets included (the drill's figures, not measured here).

Two cheaper ideas were turned down because they make traffic kinder: means in place of draws on unsampled
links (a small link has 20 packets in a slot, so it is sampled by nature), and prefixes drawn once a tick.
The chain was later shortened with the same distributions: see [the generator's cost](generator-cost.md).

## What it leaves out

Normal traffic here has no elephants, no TCP dynamics and no long-range dependence. Real transfers showed
what that hides: one large download moved the destination axis for seconds (see `real-traffic.md`).
Drowning loses only what a vantage sends, never the notes that it gets.
