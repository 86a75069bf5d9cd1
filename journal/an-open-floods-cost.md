# What an open flood and a storm's names cost

## The problem

With 100,000 victims, 0.7.0 left tens of thousands of attacks open for over 25 s, and it took 2 to 4 s to name 500 carpets. [The last entry](a-tracker-short-of-time.md) on this had found the costs: 140 µs for each open flood and second, 600 for an end, 180 for a host's name and 9 ms for a carpet's.

The *model* is `crates/tracker/examples/tracker_storm.rs`: one tracker, 1,250 routers and datagrams of nine samples. Given a number of cores, its clock moves on by the time that those would have taken.
**Every figure is from one run on a machine with two to three busy threads for each core.** The same binary took 25 and 37 µs for a flood and second within a quarter of an hour. So only large ratios mean anything. Counted work does not vary.

## Open floods

| change | a thin flood's second | its last 10 s, with the end | a carpet's second |
|---|---|---|---|
| None | 68 µs | 274 µs | 3.6 ms |
| Tallies in the order of time, added up by a table; sums that drop their liars in passing; no second of an end measured twice | 40 | 146 | 2.1 |
| Running sums that say when to measure again; no hash tables in the tests of spread or in reviews | 25 | 78 | not timed apart |

These are 10,000 floods of 17 samples a second, and 100 carpets of 3,400. They include counting the samples. The first two rows also hold some calm traffic that the third lacks, which was worth about 4 µs, 30 µs and 0.9 ms. The names and dates had the same medians and 99th percentiles throughout, within 10 ms. The peaks' median and 1st percentile stayed, while the lowest of 10,000 went from 79 to 74% of the truth, and the highest from 224 to 204%.

**The wrong guess was a running sum for each router.** A flood of 17 samples a second through 1,250 routers has one sample for each router that shows it. Such rows would be as many as the tallies, and trimming would still read them all.
What helps is to measure less often. The steps' own trimmed figures are added up, and the open stretch is read again only when their mean has moved by one deviation of sampling. For a steady flood that is when the stretch has about doubled.
Plain sums would have been simpler, but a liar could keep those level while the honest rate rises.

The aim of 10 µs is missed. Of about 20 µs, 5 renew the witnesses, 4 count the samples, 2 measure, and 2 ask whether the run has changed. With 100,000 floods, which take 2 GB, cache misses add half as much again.

| tried or considered | result |
|---|---|
| Merging each new second's tallies by router at once | A flood that left its cell for a second read 49% too large. We suspect that merged tallies dated its return late. Taken back |
| Renewing witnesses only when a step misses the flood | Not built. It would save 3 µs, and a router that backs off in that second could then end the flood falsely |
| mimalloc, on 20,000 floods, beside glibc on one core | 68 s against 79, and 62 with huge pages. Calm daemons took a fifth more memory. Not taken, since it changes every daemon and was not tested there. It is the cheapest gain left |
| Huge pages by glibc's tunable | The last of 100,000 hosts after 6.8 s against 9.3, in the model |

## Names

The rule ran on each of a host's samples from the sixth on, although SYNs need ten. The cheap test before it now asks for those too, which changed no name or date, and took a quarter off the rule's time.

The larger cost was elsewhere. With all the time that it wanted, the model spent ten times as long on the blocks around 10,000 hosts as on the hosts. Among carpets, each /24 had its /20 and /16 weighed before it could be named. Those found the same /24s and left them to their own keys.

| in the model, on four cores | last of 100,000 hosts | last of 500 carpets |
|---|---|---|
| After the changes above | 6.0 to 9.3 s | 0.78 to 1.07 s |
| Three queues by width; crowded blocks rest; a lone carpet asks no block; weighing gets as much time as counting while it names floods | 3.3 s, and up to 11 at the machine's worst | 0.27 s |
| With turns thinned and cores waiting for each other, as in a collector; a young block gets one window and no search | 5.4 s | 0.31 s, and on two cores 0.45 against 1.05 |

Letting thin floods give way for 4 s in place of 1 cut the reports during the onset from 148,000 to 84,000, and gained no time that showed above the noise.

The shortcuts apply only while a shard is behind. At first that meant that the last poll had left work. Simulations poll again without moving the clock, so they took the shortcuts too, and two tests of carpets changed their outcome.
It now takes time to have passed. A shortcut for a block whose samples all lie in one narrower block went out in the same step, and so did a higher charge for the address tree. We did not find which of the three it was.

## Real processes

The first model was three times too hopeful. It divided the work by the cores, and real shards did not have them:

- The crew left a core to each reader that was decoding *at the moment when a turn began.* Readers work in bursts, so the tracker had 2 of 4.6 free cores. It now goes by their mean load, and had about 3.
- Once a second, all samples in hand were counted on one thread.
- A collector that loses datagrams has four gaps a second for each router, and each name, step and end walked through them. They now carry running sums. That was found by reading, after a run that lost a third of its datagrams, and was not timed.

**Shards still meet after each turn.** Free-running ones would need their own copies of the routers' state, and the owner's other calls would have to stop them. Turns took up to 18 ms among 10,000 victims in the model, and up to 116 while 100,000 began.

| on real processes, without LTO | before the changes to names | after |
|---|---|---|
| 500 carpets: median, last | 1.24 and 1.38 s, with the second row above | 0.31 and 0.40 s |
| Large floods among them, at worst | 478 ms | 199 ms |
| Large floods among 10,000 victims while a collector returns | not run | 119 ms at the median, and 149 at worst |

With 100,000 hosts, the collector's profile showed hardly any weighing 10 s after the onset. But the servers recorded only 4,000 beginnings or ends a second, so the last name took 27 s, and 51,602 attacks stayed open too long.
We first blamed the tracker for that. The rate fits an outbox's window of 256 batches for each commit, with about three such runs in a batch.

## What is still missed

These runs had a window of two folds, and no LTO. The storms of 100,000 hosts and of carpets were shortened to 14 and 6 s.

| workload | result | limit |
|---|---|---|
| 10,000 hosts | No wrong answer. The last after 1.9 s, and large floods after 96 ms at the median and 181 at worst | 3 s and 160 ms |
| 100,000 hosts | All recorded, half after 6.4 s and the last after 20 s. Large floods took up to 326 ms. **37,759 stayed open too long** | 5 s, 200 ms and none |
| 500 carpets | The last after 0.81 s, and **3.2% of the datagrams lost.** The run above, of an earlier build, lost none | 0.3 s and 0.1% |

Among 100,000, the ends came at about 4,400 a second, also after the collector had cores to spare, while no server used more than two of its three. So we suspect the lane of changes: a closed run with 32 witnesses fills a third of a batch or more. That is not traced.
The carpets' loss is not traced either. The crew may be its cause, since it takes every core until the readers' mean load has risen, and leaves them only whole cores.

One replay of 80 floods and their harmless neighbours in virtual time gave the same 78 names as the code before, with a mean delay of 997 ms against 998, and no wrong answer.
