# Why the counter drills were late, and four faults behind them

**The problem.** In virtual time, floods on 10,000 vantages were named at 78 ms. In a drill the p99 was 215 ms, with the generator 90 to 130 ms behind
at onsets. At 100,000 vantages it fell 27 s behind, and there was a false alarm. A quarter of the routers forged floods all the time.

Others kept the machine at a load of 60 to 120 on 32 cores. So we stepped one process's fleet in virtual time, took the thread's CPU time for each
millisecond, and worked out the lag that it would have on a core of its own. Those figures are good to about a third.

## What each change gained

| change | measured on | before | after |
|---|---|---|---|
| Shares are cut between senders, not by vantage number | the most vantages in a process, with cells of 660 to 2,800 | 1,977, in two collectors | one collector |
| A router backs off after 250 ms at its limit, together with the tracker's [bounded work](victims-cost.md) | those 1,977 vantages: CPU, and lag | 40 to 94%, 55 ms | 9 to 17%, 3 ms |
| the same | 265 vantages, 66 of them lone liars | 23% | 5% |
| Calm in spans of 50 ms, from 20,000 vantages | the past of 4,017 vantages | 4.0 s | 2.3 s |
| One pair of collectors for up to 4,500 vantages, not 1,250 | a flood named in a cell of 2,812 | 252 to 384 ms | 80 ms |
| No wait for a victim in a split cell | the alarm in a cell of 8,862 | 110 ms | 70 ms |

The first four rows together took the generator of 10,000 vantages from 2.6 cores and a p99 lag of 82 ms to 2.1 cores and 6 ms (different scenarios, the second with more floods).
At 100,000 it went from 14 cores and 31 s behind to 9 or 10 cores. It was still seconds behind on that busy machine, where it gives way to all else.

The back-off makes the drill lighter, not the product faster. A real collector whose routers forge at full rate still pays for each sample.

## What failed

| option | result |
|---|---|
| A quarter of the samples throughout | A third of the CPU, but floods were named at 92 and 154 ms, not 78 and 88. |
| Backing off as soon as the saved room is gone | A flood of 20 times uses that up in 30 ms, and was named at 146 ms. |
| Whole cells of 3,857 in a fleet of 100,000 | With 8 samples a second from each router, whole links show a carpet first, at 109 ms, and the thread was up to 69 ms behind. Such cells are halved, which names victims as late as 420 ms. |
| A whole cell of 2,812 in a fleet of 10,000 | Named at 80 ms, but on 35% of a core. At a load of 50 to 110 that thread fell 195 ms behind, and 2 of 320 floods were late. Cells of over 2,000 are halved. |

We expected the empty spans to be the main cost. They were about a third of it; weighing the liars' forgery was most of the rest.

A cell that is split in three is a trap for operators too: each third has about as many honest routers as the whole cell has liars to trim.
Its victims were named late or never, until [collectors confirmed floods together](split-cells.md).

## Faults in the product

- **A late page opened an attack 3 s after its flood.** A sender claims a flood for 2 s after its last samples. The page may take 1 s, and the judge holds it for 1.5 s more. In virtual time,
  a flood that ended at 2 s was opened at 4.89 s. The judge now applies the 2 s by its own clock. We did not have the record of the drill's false alarm, so that this was its cause is an inference.
- **A victim could not be named for 1.5 s after each end.** The node dates an end by the end of its calm. The judge took it for the flood's last moment, and added 1.5 s. Two rigs passed
  what the judge expected, so only real servers showed it: every second pulse of 0.5 s had no target.
- **A carpet on 60% of a large cell had no name.** Rows' lists of addresses were cut to the least length that outlasts the trimming, which for hundreds of rows is one. Each half
  of the prefix is trimmed by itself, and then had fewer rows than there are liars. With four addresses in each row it is named at 93 ms.
- **Routers that handed their traffic over left the count.** After 11 s they abstained as sparse, and those that had taken it were then most of the cell. A flood makes a sparse router a witness, so
  it now leaves only the quorum for a clear. Six seeds that had alarmed are clean. Where most routers are sparse for good, a flood on whole links now needs some of them as witnesses.

## With the tracker, small cells were later

In virtual time, about a third of 35 scenarios were 5 to 19 ms slower than with 0.5.0, all in cells of under 100. We first suspected the generator. Printing each weighing of one victim showed two causes in the rule.

- **A key rested for its work, also when its flood lacked only 4 ms.** Four shapes of 2,400 samples earned the longest rest, 25 ms. A new flood that lacks only time now rests for 4 ms at most.
- **The trickle around a burst was a thirty-second of all samples,** taken off at each end. That cost some 5 ms, and up to 30 where routers at their limit sent hundreds of samples and then a few heavy ones.

We first required the trickle to be small in packets too, which left 2 to 7 ms. It is now counted for each router, as in 0.5.0: a router backs a time with all of its samples once it is past its own thirty-second.
Calm samples are still counted over all routers, which 0.5.0 did not do.

| median / slowest, ms | 0.5.0 | before | short rests, trickle by packets | short rests, trickle by router |
|---|---|---|---|---|
| `lossy-links`, 42 floods | 76 / 76 | 84 / 102 | 80 / 81 | 76 / 79 |
| `pile-up`, 8 | 86 / 86 | 94 / 96 | 89 / 90 | 86 / 87 |
| `flood-meets-clear`, 48 | 106 / 110 | 110 / 122 | 108 / 114 | 106 / 110 |
| `many-regions`, 240 | 76 / 83 | 79 / 91 | 79 / 86 | 78 / 83 |
| a flood of 11 times on 12 routers at their limit, six seeds | 78 / 79 | 100 / 113 | 88 / 93 | 88 / 95 |

The short rests were not timed alone. The last row is still 10 ms slower, and that is not traced.
