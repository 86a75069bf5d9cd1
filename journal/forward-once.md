# Sending each forwarded sample once

## The problem

[Forwarding](forwarding.md) repeated every excerpt whole, every 120 ms. An excerpt is one router's samples of one risen key, so the cost was keys times routers times time, whether or not any sample had come.
Drills that 0.5.0 passes failed on real processes. All have split cells: a pair of collectors with 45 to 75 routers, beside lone liars.

We printed one collector's risen keys. With young baselines, 17 to 70 blocks had risen by chance, each with about 65 routers. That made 900 to 4,300 excerpts, and a flood on two hosts added 600.
A budget of 512 pages a second carries some 3,700 excerpts. A router's watermark at the judge waits for all of its excerpts, so ends and calm waited too.

## Options

| option | outcome |
|---|---|
| A larger budget | Not tried. The budget follows from what a server can read |
| Only forward fewer keys | Not enough, by the count above: one flood's own 600 excerpts need 5,000 a second |
| A watermark for flooded keys alone | Not built. A judge may have named a key before its sender knows, and would then end the flood for lack of samples |
| Let a sender withhold a rise that its other traffic explains | Not built. A liar among its routers could steer which shape is tried |
| **Send new samples once, and repeat what a judge lacks** | Chosen |

Each router's excerpts carry serial numbers. While a judge sees no gap, all that it holds stays complete. After a gap it says so, and the sender repeats that router's excerpts once.
A sender that gets too few answers repeats everything blindly, as before, so heavy loss is handled as it was.

## Each change, in the order made

Pages a second from one collector of 75 routers, in virtual time, with 470 to spend. Each figure is from one run. "Mimic" is the share of time known while all traffic grows ninefold in pulses.

| change | calm pages | mimic | also |
|---|---|---|---|
| None | all 470 | | 97% known with two floods |
| Send an excerpt only when it has new samples, or is lacked | 50 to 120 | 47% | 100% known with two floods |
| Renew a key with one short item, ask once for each key, and send only the new samples unless they are urgent | 25 to 80 | 74% | Urgent excerpts were still 60% of the bytes |
| Send only the new samples then too. A judge takes them even across a gap | about the same | 100% | |
| Pool a router's baseline at its usual sampling weight, not that of the moment | | | Under pulses of 1,000 times the traffic, 8 to 13 keys were risen, down from 44 to 65 |
| Forward no host of a named carpet unless it stands apart | | | A /20 had made 3,000 hosts rise. All 7 pulses are now named apart, where 4 were lost or joined, and known rose from 80% to 100% |

On real processes, with a development build on 8 cores. Each cell gives the availability, and whether the promises held.

| after | `relay-race` | `pulse-waves` | `kinds-and-liars` |
|---|---|---|---|
| 0.5.0 (release) | 99.99, held | 99.99, held | held |
| None (release) | 85.2, broken | 91.1, broken | 95.9, broken |
| The first change above | 99.97, broken | 93.2, broken | |
| A failed judge holds no end | 99.95, held | 93.3, broken | |
| The rest of the table above | | 93.6, held in 1 of 3 | 100, held |
| One repair at a time, behind new samples | | 93.4, broken | |
| A sender with most of a cell waits for its share of the evidence | | 94.5 and 95.0, held | |
| The router furthest behind gets every other turn | held | 95.0, held | |
| Pages are put back in order | | **99.98 and 99.99, held** | 100, held in 2 of 3 |

The other run of `kinds-and-liars` missed one deadline of 84, by under a millisecond, and its generator had stalled for up to 41 ms.

**A failed judge.** The fold waits 5 s for a silent owner. That suits a collector, but judges fail with their servers, so one cut-off server held every attack open.
Faster heartbeats would have cost log entries all the time. In place of that, a judge's close gives the other judges one lease in which to object. They read that in their own copies of the ledger.

That broke the promise of 5 s, since the silent judge might hear routers that the other did not. So a close now says whether its judge heard all but f routers of the whole group, and only such a close shortens the wait.
We did not compare the two runs' witnesses: those lists are cut short, and a flood can move to new routers. The rule's first test had passed for another reason, since its silent judge was not in the configuration.

**Shuffled pages.** A server reads a collector's pages from eight sockets in turn. So on real processes nearly every round looked like a loss, and senders were repairing all the time: 90% of their bytes in calm.
Neither virtual rig shuffles pages. We made three changes on guesses, for 1.4 points in all, before we counted a real sender's excerpts by their reason. That count showed the cause at once.
A page now waits up to 30 ms for those before it, but its samples are taken without waiting. The extra turns for the router furthest behind gained nothing by themselves, and we did not measure them again afterwards.

**Detection.** `unguarded.toml` with 24 routers, 32 floods and one fresh seed, against the tables of 0.5.0: lone vantages caught 65.6% (62.5%), a split cell 75.0% (68.8%), and four pairs of collectors with 95% lost 71.9% (62.5%). None had a false attack.
The split cell's median was 4.6 s, against 3.2 s for the tables and 2.9 s for an earlier build, and it sized 67% rightly against 83%. The sender's higher threshold is not the cause.
With 316 floods on nine seeds from 880011, each of 300 s, the gap is gone. A third of those floods are too thin to be named within seconds, so the median of 32 says little. Each cell gives the tables, then forwarding. No run had a false attack.

| layout | caught | median | sized | faults in the record |
|---|---|---|---|---|
| split | 79.4, 81.0% | 1,391, 1,404 ms | 64, 68% | 29, 1 |
| four pairs | 76.6, 79.1% | 1,454, 1,282 ms | 58, 66% | 30, 0 |
| lone | 73.1, 74.4% | 1,783, 1,803 ms | 62, 66% | 23, 0 |

## Cells of thousands

A drill with a split cell of 2,900 routers never read clear. We first blamed the budget, but senders and judges were out of CPU. The figures are from one cell of 2,010 routers in virtual time, of which a quarter forge a flood.

| cause | change | gain |
|---|---|---|
| Where 500 may lie, every baseline of a seldom seen key could be a liar's, so the key always seemed to have risen | A flood needs over f samples, so a sender waits for half of its share of those | At most 74 keys rose in a cold start, down from 1,720 |
| A judge searched a key's whole log once for each liar, and a router's senders for each link report | Skip the first, and keep the answer to the second | Those were 15% and 10% of all CPU |
| Each router's excerpt went 8 times a second or more, for as long as a forgery lasted | With over 128 routers on a key, a steady one goes every 400 ms | Two senders and three judges took 2.6 cores, down from 4.3, on a busy machine and with 480 ms |

The first change has a price. A sender's part of a flood is not forwarded if it has fewer samples than that in 10 s, which is 125 here. So a very uneven flood with barely over f witnesses is named later or not at all, and a small forgery is not listed.

## What failed

- **Withholding a named carpet's blocks as well as its hosts.** A /24 with twice its share of a /22 no longer got its own name.
- **Leaving a withheld host's samples in its log.** When the carpet's prefix was later listed in halves, they were forwarded, and two innocent hosts were named.

## What is left

In these drills, servers still take about three times the CPU of 0.5.0's, though that compares a development build with a release. We did not measure a calm fleet again.
