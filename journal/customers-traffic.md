# Each customer's traffic, for 13 months

A carrier's engineer who tried 0.7.0 could not answer "was I attacked at 14:00, and why am I slow?". An earlier design ([telemetry](telemetry.md)) had graphs for 35 days, and was removed before that release. The new one had to serve 20,000 customers, survive a server's loss, and add only a few nanoseconds to a sample.

## Count, or estimate from the picks

| option | for | against |
|---|---|---|
| The profiles' picks, as before | It costs the reading threads nothing more | A cell has 41,000 picks in a step: two for each of 20,000 customers. In a storm of 6 million samples a second, the others get one pick in 1,500 samples, so the neighbours' graphs fail just when they call |
| Put the customer in the intake's trie | The prefix row seemed to be looked up there already | It is not: that trie is small because it makes one leaf of all rows with the same limits. Detection would pay for 20,000 leaves |
| Pass every sample to the evidence thread | No table in the reading threads | Reading a sample on another core was measured at 45 ns |
| **Count every sample in the reading thread, by a table that the evidence thread compiles** | Exact, and no reader ever compiles | The cost below |

Only the last was built. The picks still find the busiest hosts, for which they are enough.

## What counting costs

The aim of a few nanoseconds was missed. These are the nanoseconds that `evidence_cost` gives for recording a sample, which were about 2 before. Destinations are spread evenly over the list, which is the worst case. Each is one run on one core of a machine with a load of 100 on 32 cores, and the last column has two.

| prefixes, customers | the trie | a table of /16s and /24s | and 64 samples at a time, with prefetches | the same, with LTO as released |
|---|---|---|---|---|
| none, and any address | 16 | 19 | 22 | 26, 19 |
| 10, 10 | 23 | 17 | 25 | 11, 14 |
| 20,000, 20,000 | 34 | 23 | 26 | 15, 16 |
| the same, all guarded | 37 | 33 | 29 | 26, 22 |
| 1,000,000, 20,000, all guarded | 184 | 116 | 54 | 78, 59 |

The guess was 5 ns. `perf` puts most of the rest on the three loads of a sample: its /16, its /24 and its count. Taking samples in batches pays only with a long list, and was kept for that. Against a collector's 1,100 ns, counting adds 1 to 2%, and 5 to 7% with a million prefixes. IPv6 still walks the trie, and was not measured. Neither was the whole collector.

The first draft compiled the table while it held the collector's configuration, and at the start in the main thread. With a long list, that would have held up detection. It was found by reading.

## Twins, and steps that come late

A sender closes one statement for each step and set of routers, once those routers' watermarks have passed the step. The old design sent cached flows later as additions, so its last minute always read as a dip, and a twin's death lost them. The price of waiting is that one flow cache delays its whole zone's steps by its timeout.

A statement says how much of the step its routers were heard. One that heard 99% is taken at once, and otherwise the better twin's is. The first draft waited 5 s for that twin. With a fifth of the datagrams lost, a test got the deaf twin's step, 10% low. Now the step waits for as long as the twin runs, up to 3 minutes.

Servers ask, and senders keep no state about them. So a restarted server just fetches the last 11 minutes again, and ranks on disk keep it from replacing a better step.

## When is a step unknown?

| rule | against |
|---|---|
| Any router is missing | With 10,000 routers, always |
| A tenth of the routers are missing | A router that samples seldom has silences that count as unheard, and carries nothing |
| Fewer are heard than in the last minutes | Half of the collectors could be dead for a day, and the half that is left would read as the truth |
| **A tenth of the roster has no sender, or a tenth of the packets are missing by the routers' usual rates** | A roster with many routers that were never deployed has no graphs |

These were argued, not measured.

## The disk

A file for each step costs one write however many customers there are, where a file for each customer would cost 20,000. A graph then reads up to 1,000 files. Accounts are hashes, so one read of 8 KiB around the expected place replaces a binary search of 15 reads. Hourly steps for 13 months would take 3 GB more, so the last tier is of days.

Files are removed by count, not by age. That needs no quorum's clock, and a wrong clock removes nothing.

## Timing

`traffic_preload` filled one of three servers to its bound. 78 routers sent 11,700 samples a second to three collectors, evenly over the customers. All ran on 4 cores of a busy machine, in a development build. The cold read follows `POSIX_FADV_DONTNEED` on every file.

| milliseconds | 10 customers | 20,000 customers |
|---|---|---|
| API, 13 months: cold; then warm | 54; 7, 6, 6 | 92; 10, 11, 14 |
| API, 991 hourly steps, the slowest query | 176; 17, 22, 15 | 209; 24, 25, 26 |
| API, `top` | 4 | 8 |
| `traffic --since 396d` | 32, 30, 39 | 51, 58, 62 |
| The page with 13 months, from a blank tab | 611, 510, 538 | 659, 1,454, 568 |
| Disk | 23 MB | 1,768 MB |

With 10 customers, 4 routers sent 600 samples a second. The ledger held no attack.

The sum over all customers was within 0.1% of what was sent. The worst gap was the page's 3.7 s, for any period: its first question went out before it knew the servers' time, and so asked about 1970.

## `calm_as_of_ms`

A slow router's link report now carries its cache's lag. The plain reading, the tracker's time less that lag, is wrong: a sweep moves the watermark by seconds at once, before the tracker has weighed its records. So a watermark counts only when a later page says that the tracker has looked past its arrival. The cell's time is that of its clear quorum, so liars move it no more than they can make a clear. A time before the region's last verdict could lie inside an attack, and is not shown.
