# What 0.8 gained, cost and missed

The aim was one tracker in one mode, at a quarter of FastNetMon's CPU, and mitigation that proves its own effect. The first and the last are built. The cost is 0.41 to 0.46 of FastNetMon's, and the main figure is missed. [Performance](../docs/performance.md) and [its raw lines](figures-of-0.8.md) have the methods. Many figures are of one run.

## Against the targets

| | 0.7.0 | 0.8.0 | target | |
|---|---|---|---|---|
| p99 on [separate machines](the-carrier-on-separate-machines.md): zone; router; every reader | never run | 293; 343; 1,445 ms | 160; 250; 1,000 | **missed** |
| A warm sample, as a share of FastNetMon's CPU | 0.87 to 0.94 | 0.41 to 0.46 | 0.25 | **missed** |
| 100,000 victims: the last name | 33 to 45 s, and thousands left open | 10 to 11 s, and none left open | 5 s | **missed** |
| 6 million sFlow samples a second: loss | 17 to 28% | none in one run, and 0.9% in another | 0.1% | **missed** once |
| Split cells and lone vantages | lost most short carpets | [the record of a whole cell](the-test-of-equal-records.md), without loss | the same | met |
| The drills of 100,000 vantages, and across distant sites | failed | fail, and the second is slower | hold | **missed** |
| Flood bits dropped: campaigns; nine real captures | 1 to 36%; most got a diversion | 100%; 97% | 95% | met |
| A service's loss to those rules | no such rules | mostly none, but up to 6.5% of calls, and all of some | 1% | **missed** |

## Gained

- [The relay](the-switch-to-the-relay.md) replaced forwarding, so there is one tracker in one mode.
- Changes [name their base](a-change-names-its-base.md), [zones converge](zones-converge.md) with no person, and a confirmation approves exact routes.
- Each attack has a profile, mined and merged rules, and a measured effect.
- Four of six operators' jobs: a flood through one router, traffic, false alarms, and customers' own pages.
- 21 collectors [served 105,000 routers](growth-with-collectors-and-zones.md) in calm.
- A deployment of 0.7.0 upgrades and goes back by the changelog alone, with zones or lone vantages, and its router loses no route.

## Cost

- Rust, with its tests, grew from 207,000 lines to 251,000.
- Servers that own split cells or lone vantages need much more CPU. At a distance of 20 ms, their median alarm went from 169 ms to 257.
- In a storm on 10,000 hosts, a webhook gets its routes 0.5 to 0.6 s after their verdicts, against 0.3.
- Promise 3 is narrower for whole links: some rises now read unknown, where 0.7.0 guessed.
- Members need up to 6 GB more disk for profiles and traffic, and senders that relay up to 4 GiB.
- A clean CI takes 23 to 25 minutes, against 33 before and an aim of 15.

## Missed

- Outbound floods and single sign-on are not built.
- Calm keys still have logs, and shards still wait for each other. Those were the two structural changes behind the aim for CPU.
- [The open bugs](open-bugs-in-detail.md) are about as many as before, and some lose floods or read clear. The manual's page is short because it merges them.
- The record under faults has not passed ten fresh seeds in any layout. In the last eleven runs, five of whole cells had no breach in 1,252 floods. Six of split cells had 17 wrong details in 1,555, and lost nothing that a collector had heard.
- Harmless traffic, the guarded mix with collectors, and the carrier on one machine have no valid run of the last code.

## What to do differently

- **Go to separate machines early.** Each of their runs found a fault that no local workload had: nameless alarms after a judge's return, ends in mid-flood, and [an overload that fed itself](an-overload-that-fed-itself.md). A large cell, a cold start and a slow host had never come together.
- **Keep the address of every wrong answer.** One innocent victim went untraced for that reason, and eleven floods under the floor were taken for a regression.
- **Have each change to the rule attacked by someone else.** The overload's cure let one liar hide every flood of a cell, and a tester found that by reading in minutes.
- **Time on an idle machine as the work goes.** Speed work that was timed on a busy one hid late names, and most of the last measurements were void.
