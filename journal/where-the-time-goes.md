# Where the time goes

## The question

On the carrier's 32 machines, at which hop does a large flood wait, typically and in the slowest 1%? How much of that is the routers' generator, and not the product?

One machine cannot answer it, for [the reasons](the-carrier-on-separate-machines.md#the-question) that the carrier has always had: its routers and collectors need more than 32 cores, and power and distance are real only between machines.

## Now

The code is c602a11f, in runs with seeds 31 and 32. Between them, 0.8.0 ran on the same machines with seed 33. [The method](#method) is unchanged. Power was lost from 66 to 99 s, packets from 127 to 157 s, and `us` was cut off from 162 to 190 s, so this time floods were timed after the cut had healed. The first run's cut is dated by the other two, which had the same plan, and by its hubs' logs.

| p99, ms | limit | 0.8.0 | now | target |
|---|---|---|---|---|
| To the zone's slowest reader | 77 | 237 | **182, 184** | 160 |
| To the router | 82 | 234 | 186, 193 | 250 |
| To every reader | 233 | 704 | 368, 391 | 1,000 |
| To every reader, the last of all | | 1,634 | 1,227, 1,048 | |

These machines were quieter than those of the first table, so 0.8.0 met two of the targets too. Only this table compares the code. Each cell below has both runs, over 927 floods each.

| leg, ms | limit | half | 90% | 99% | last | the slowest 1% |
|---|---|---|---|---|---|---|
| From the onset until a collector's samples make it an attack | 55 | 78, 79 | 88, 88 | 97, 101 | 151, 159 | 88, 103 |
| The tracker hands over its run, and the outbox sends it | 0 | 2.4, 2.4 | 3.1, 3.2 | 4.4, 4.3 | 10, 15 | 3, 3 |
| A server reads it | 5 | 4.9, 4.9 | 5.8, 5.6 | 7.2, 7.9 | 15, 16 | 6, 7 |
| A server offers the verdict | 0 | 0.9, 0.8 | 10, 5.6 | 33, 22 | 61, 65 | 16, 16 |
| The commit, until a server shows it | 12 | 16, 15 | 27, 26 | 60, 60 | 104, 128 | **77, 61** |
| The zone's slowest reader has it | 5 | 9.8, 9.8 | 15, 15 | 26, 21 | 42, 36 | 20, 16 |
| **To the zone's slowest reader** | **77** | **116, 115** | **138, 135** | **182, 184** | **255, 233** | **209, 205** |
| From the showing, until the last hub shows it | 41 to 111 | 44, 44 | 113, 114 | 131, 128 | 1,775, 1,115 | 635, 330 |
| **To every reader** | **158 to 233** | **228, 224** | **284, 286** | **368, 391** | **1,227, 1,048** | **810, 633** |

So the median is 1.5 times the limit, and the p99 2.4 times. [The routers' filling of their datagrams](the-wait-for-evidence.md) takes 9 to 35 ms that this limit leaves out.

| host, in the campaign | | computing | kernel | disk | stolen | idle | the daemon's cores | queued | MB |
|---|---|---|---|---|---|---|---|---|---|
| Server | 0.8.0 | 32% | 33% | 0.4% | 6% | 30% | 0.86 | 3.0 | 348 |
| | now | 21, 20% | 22, 20% | 0.8% | 11, 4% | 46, 55% | 0.65, 0.57 | 1.7, 0.9 | 379, 372 |
| Two collectors | 0.8.0 | 21% | 19% | 0.2% | 7% | 54% | 0.79 | 0.5 | 823 |
| | now | 16, 16% | 18, 17% | 0.2% | 7, 9% | 59, 58% | 0.60, 0.68 | 0.3, 0.7 | 515, 536 |
| Hub | 0.8.0 | 17% | 25% | 0.6% | 2% | 54% | 0.32 | 0.6 | 676 |
| | now | 11, 12% | 13, 14% | 1.1% | 5, 13% | 70, 60% | 0.21, 0.21 | 0.3, 0.3 | 501, 491 |

No verdict was lost or reordered, no innocent address was named, and no zone's reader saw unknown. Of the campaigns' floods, 0 and 12 got no attack, and 13 with 0.8.0. All of those were under the floor without their loudest router.

### What stands in the way of 160 ms

Of the twenty slowest floods of the two runs:

1. **Ten came in the campaign's first seconds, or as a server and its collectors returned,** and waited 70 to 150 ms for the fold and the commit. A round then takes up to 387 ms and a sync up to 52, since two threads or three queue for a server's two cores. Half of that host's work is the kernel's and the tunnel's.
2. **Six had a slow commit at another time,** three of them while one member was dead, so that both others had to answer. The log decides one slot at a time, so a flood that meets a slot pays for two.
3. **Four waited 150 ms or so for evidence,** with the generator on time. That is not traced.

Even with no fault and no campaign the slowest of some 93 floods took 139 and 159 ms. The next steps are a slot of its own for an alarm, and a cheaper review: the fold takes some 40 µs a victim on a busy core.

A run of da1f6885, on machines that lost 20% of their time to their hosts, gave 281, 279 and 450 ms. In eight of its ten slowest floods the generator was over 50 ms late. One more flood of that run fell on a victim of the campaign, and the judge now leaves such floods out.

The rest of this page is the first table, which is of 0.8.0 and chose what to speed up.

## Method

The layout, load and faults are [those of 0.8](the-carrier-on-separate-machines.md#method): 154 cores, 10,000 routers, a million prefixes, a campaign on 10,008 victims, 40 readers, and 927 timed floods. The code is 61e7042e, which is 0.8.0 with the stamps and the new version numbers. With `FLOODWATCH_HOPS`, each daemon appends a line as a run or verdict passes it, and `python3 -m lab.blackbox.carrier judge` joins those by victim. Each host also samples the kernel's counters once a second. The stamps' own cost was not measured apart, but the totals are those of 0.8.0's run without them (124 ms and 293).

Run 1 has seed 11, and gives the tables. Run 2, with seed 12, lacks the stamps of the six machines that lost power, because we gave the machines back before we had checked the download. Its readers' times are whole, but its legs are only a check. We read its cut's times from the hubs' logs.

## The table

Milliseconds, over 927 floods. The last column is the mean of the ten slowest, and so adds up.

| leg | limit | half | 90% | 99% | last | the slowest 1% |
|---|---|---|---|---|---|---|
| From the onset until a collector's samples make it an attack | 55 | **81** | 98 | 150 | 199 | 112 |
| The tracker hands over its run | 0 | 2.6 | 4.1 | 10 | 18 | 4 |
| The outbox sends it | 0 | 0.1 | 0.2 | 0.6 | 1.5 | 0 |
| A server reads it | 5 | 5.4 | 7.6 | 11 | 18 | 7 |
| A server offers the verdict | 0 | 1.4 | 16 | 52 | 143 | **58** |
| The commit, until a server shows it | 12 | 20 | 44 | 97 | 177 | **99** |
| The zone's slowest reader has it | 5 | 14 | 34 | 57 | 89 | 38 |
| **To the zone's slowest reader** | **77** | **131** | **185** | **289** | **394** | **316** |
| The same in run 2 | 77 | 131 | 183 | 262 | 400 | 303 |
| From the showing, until the controller reads it | 5 | 8 | 14 | 28 | 71 | 21 |
| The router has the route | 5 | 6 | 9 | 16 | 42 | 8 |
| **To the router**; in run 2 | **82** | **131**; 128 | | **282**; 257 | **387**; 387 | |
| From the showing, until the last hub shows it | 41 to 111 | 48 | 118 | 156 | 689 | 177 |
| The slowest reader of all has it | 5 to 80 | 58 | 86 | 997 | 2,401 | **1,586** |
| **To every reader** | **158 to 233** | **260** | **303** | **1,416** | **2,685** | **1,957** |
| The same in run 2 | | 251 | 306 | 1,808 | 2,792 | 2,156 |

**The limit** is 5 ms for the export, the 50 ms that a flood must outlast to be no burst, 5 ms to the servers, two messages of 5 ms and two syncs of 1 ms for the commit, and 5 ms to the reader. Computing counts as nothing. Every reader needs a hub and its sync too. The longest way leads from `ap` to the hub in `eu` and back, which takes 160 ms.

So the median is 1.7 times the limit, and the p99 is 3.8 times, or 6 times for every reader. Twice the limit is 154 ms, which is about the target.

| phase of run 1 | floods | the zone: half, 99% | every reader: half, 99% |
|---|---|---|---|
| Before the campaign | 93 | 123, 216 | 251, 297 |
| Its first 5 s | 24 | 184, 317 | 1,226, 2,685 |
| The campaign, before any fault | 216 | 134, 266 | 269, 383 |
| The loss of power, and the return | 205 | 139, 273 | 269, 468 |
| 2% loss | 144 | 125, 245 | 241, 339 |
| The cut | 135 | 126, 250 | 208, 291 |

Both cuts healed too late for timed floods to follow. The hubs had caught up 1.1 to 2.4 s later.

## What the machines did

Shares of all of a host's cores, during the campaign of run 1. "Kernel" is system calls and interrupts, and so sending and receiving. The tunnel that carries a host's traffic counts in the first two columns. "Stolen" is time that the hypervisor gave to others. "Queued" is the mean number of a daemon's threads that wait for a core, at the worst host.

| host | cores | computing | kernel | disk | stolen | idle | the daemon's cores | queued |
|---|---|---|---|---|---|---|---|---|
| Routers and readers | 8 | 11% | 12% | 0% | 13% | 64% | 0.34 each | 0.03 |
| Two collectors | 6 | 21% | 18% | 0.3% | 11% | 50% | 1.22 each | 0.9 |
| Server | 2 | 25% | 26% | 0.5% | 13% | 36% | 0.76 | **1.9** |
| Server, in the campaign's first 5 s | 2 | 32% | 36% | 0.6% | 16% | 16% | 0.84 | **3.1** |
| Hub | 2 | 16% | 23% | 0.8% | 10% | 50% | 0.31 | 0.7 |
| Hub, in the campaign's first 5 s | 2 | 41% | 40% | 0.2% | 12% | **6%** | 0.74 | **3.3** |
| Controller | 2 | 2% | 5% | 1.4% | 6% | 86% | 0.05 | 0.03 |

A typical flood spends about 8 ms in computing, 30 on the wire, 3 in syncs, and 76 in waiting for evidence, of which 50 are needed. The other 14 are waits for a core, and for the slowest of nine readers. A server's recorder is busy for 22% of the time, in 157 rounds a second. A round takes under 1 ms at the median, 14 at p99 and 773 at most. A sync takes 1 ms, 16 and 128.

## Why the last were last

1. **More work: a long round of the recorder.** In eight of run 1's ten slowest floods a round took 69 to 168 ms, and the fold and the commit each waited for one. Rounds of over 40 ms bunch at the campaign's onset, at its end, and 2 to 5 s after a server and a collector have returned, in both runs. Where no round took over 5 ms, the p99 is 229.
2. **A slower machine.** The zone `ap` has a p99 of 168 to 181 ms in run 1 and 150 to 154 in run 2, with the same load and faults. The zone `us` has 289 to 304, and 211 to 358. One of its hosts, that of r5's routers, ran its generator 144 ms late at p99, and its readers take 19 ms at the median where the others take 8.
3. **The generator is not the tail of run 1, but is half of run 2's.** With each flood's wait for evidence capped at 84 ms, the p99 is 262 in run 1 and 205 in run 2. Where the generator was under 10 ms late, that wait is 99 ms at p99.
4. **Waiting behind others: distant readers.** In run 1, every flood that took over 0.6 s from its showing to the last reader began within 5 s of the campaign. The hubs had the ten slowest after 177 ms, and the readers 1.6 s later. The hubs' hosts have no idle core then. The slowest readers share those hosts, but in run 2 readers elsewhere waited 2.5 s too.

No verdict was lost, reordered or changed, no innocent address was named, and no zone's reader saw unknown. The 14 floods of the two campaigns that got no attack were all under the floor without their loudest router, at 9 to 19 kpps.

## What to do, by what it could gain

| change | at the median | at p99 |
|---|---|---|
| Let no urgent flood wait for a round of bulk, in the fold or in the commit | 0 | 60 to 130 ms |
| Find the 26 ms between the burst's end and the name. It is 17 ms for floods through under 50 routers, and 31 for over 600, whose datagrams fill more slowly. So a part belongs to the routers' exports | up to 17 | the same |
| Give servers fewer threads that wake and fewer datagrams. They use 0.8 of two cores, and yet two threads queue | 15 | 50 |
| Send a large flood's verdict to distant readers ahead of a campaign's megabytes, or make those cheaper at the hub | 0 | over 1 s to every reader |

## Wrong guesses

- We took the tail for the generator's, since its lag had been 40 to 150 ms. It explains a tenth of run 1's p99.
- We took a daemon that uses under one core for one that has time. On two cores, beside a tunnel and a busy hypervisor, it waits for a core twice as long as it runs.
- We suspected the rule of one verdict a tick. The fold takes 1.4 ms at the median, so it seldom binds.
- The tracker's own date of the onset is too noisy to part the export from the evidence: it errs by up to 90 ms. The table has their sum.
