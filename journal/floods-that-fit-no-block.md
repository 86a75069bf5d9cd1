# Floods that fit no block

Baselines, floors and ceilings belong to fixed blocks, and a flood need not fit one. All figures are from the rig, with one collector for eight routers, unless they say otherwise.

## Unknown amid many floods

[Real processes](what-the-first-fixes-of-0.8-cost.md) read unknown for 0.1 to 0.4% of the time, where 0.7.0 had under 0.2%. We replayed the datagrams of an outside generator, and held each span of unknown against its truth.

| replay | unknown | spans | what was on |
|---|---|---|---|
| 80 floods in 4 regions | 0.07% | 1 | DNS on a /20, with 1.8 samples a second at each router of its guard |
| 80 floods in 5 regions, which had 0.32 to 0.43% on real processes | 0.34% | 2 | 3.3 s of such a carpet, and 1.3 s just after another had ended |
| 32 carpets in 1 region | 0.49% | 7 | Each lies in a real carpet that had no name yet |

So nine of ten spans are a block with no name, in a flood in which 0.7.0 read clear. The outside check counts that clear as available. Those stay: a /20 needs its samples to be told from a few /24s.

The tenth span has no flood. No tracker had a doubt then, whether of a block, a baseline or a suspect rise, so the links' reports are the next place to look.

## Servers that start together

A block had to pass without its seven busiest hosts. For a hostile shape that is enough, since any further host that has its floor is named, and takes its samples away. A server has the floor and is under its ceiling, so nothing ever took its samples, and 24 of them passed their block's ceiling.

For a shape that needs the ceiling, the hosts that the address tree chooses are now left out too. 24 to 100 servers of 60,000 to 300,000 packets a second cause no unknown, where they had 10 to 21 s. On one seed of four, the 100 still caused 1 s, perhaps since their addresses had yet to repeat. A flood that gives the same samples reads clear, as in 0.7.0: each of its hosts is under its ceiling. Scattered /28s still read unknown.

- **Leaving out every host over the floor** was dropped on paper. It would hide a range of 32 addresses, which the tree keeps as carpets.
- **The tree with the block's baseline** left 4.7 s of unknown. It holds each host against the whole block's baseline, so once a part had been learned it chose no hosts. It is now given none.

## Small floods beside a large one

What a flood gives by chance was told by its class and its rate alone. But such a stray is one of the flood's own packets, so it has that flood's length. Each flood that can stray now counts its samples by their length's power of two, over the last 10 to 20 s. 100,000 SYNs a second beside 10 million packets of random protocols get their vector again, and so do 50,000 NTP answers beside as much UDP.

The test for that found another fault. Strays also counted if they had 1% of the flood's *bits*, by its latest length. So a flood that went from 1,400 to 100 bytes gained the vectors `icmp` and `gre` from its own past. The test of bits was only a stand-in for the length, and is gone.

| option | why not |
|---|---|
| A smaller chance for SYNs, since random flags seldom give one | It cures one class, and a tool may send one fixed header |
| The lengths of the flood's latest samples, which its end keeps anyway | They span a moment, and a window has strays from 9.6 s. A carpet also counts its samples up to a second late |

A flood of all lengths still hides 1%. So does one to which a liar adds the small flood's length, in one sample of 1,024. The victim is named either way.

## A narrow carpet amid widely spread traffic

Only the areas that were far quieter than their block's mean had a gauge, which they shared. In an evenly busy /48 there are none, so a /56 had to triple the whole. The entry spoke only of IPv6, but a /28 in a busy /24 was hidden just so.

Each of the 32 areas now has a gauge too, in the blocks that name carpets as narrow as an area: a /24, and all blocks of IPv6. Only a class whose baseline could hide the floor has them, so few samples pay. The rule behind the gauge is unchanged. 120,000 SYNs a second on a /60, /56, /44, /40 or /28 are named amid 1.5 million packets of web traffic.

**Blocks of /40 and /56** were the other option. Each sample of IPv6 would visit six keys in place of four, and saved baselines would lack those blocks, so a busy one would pass for a flood after the upgrade.

A carpet that is narrower than an area must still triple that area, which has a 32nd of an even block's traffic.

## The edge of a /16

No key has both sides of such a range, and they can lie in different shards. A carpet on a /12 is the same case, sixteen times. A key for the /12 would put sixteen blocks on one core, and a /8 would have the fault again.

A carpet that touches the edge, and is open or has half of its limit, now sends a notice to the shard beyond it. The prefixes that begin there then need half of their own limits, by the ordinary rule. Shards exchange these after each poll, so nothing is locked. The thin end of a range used to be seen across an edge only if both sides happened to share a shard, and now goes the same way.

**Why half, and no even share.** Two sides then have one whole limit between them. An even share would name a /12 at 0.06 packets a second for each address, which the Internet's scans can reach. Half of a /16's floor is 0.46. With 700,000 SYNs a second on a /12, which is 38,000 on each /16 without the loudest router, 15 were named, in 3 to 15 s. With 800,000 all 16 are.

**A wrong turn, on paper.** A side could have been any carpet whose ruling fell short by under half. But a side that has had a notice is judged by half of its limit, so a quarter would then answer it.

Within a /16, the later of two equal sides could stay unnamed: its block no longer passed once the first had taken its samples. A prefix of the same length is now a fringe too. It needs half of its limit, which is what keeps [two such carpets](a-block-with-no-name.md#ranges) from holding each other open.

## A range's share of its limit

It was kept as a rate, so raising the floor ended no attack on a range. It is now a share.

A restart lost it, and the narrow prefixes of a range ended in mid-flood. The handover could carry it, but its signature is a stored type. So a new owner infers it: a carpet that has never had a whole limit, and touches another of its shape, gets half of its peak. Without the test of touching, an attack on a service would outlast a raised floor if its collector restarted just then.

## Around a busy host

Such a carpet needed twice its floor, since each router's seven busiest hosts were a quarter of its few samples. A host is now left out only if it has three times an even share, beyond chance. 65,000 SYNs a second on a /24 are named, where 85,000 were needed. The seven neighbours of the busy host still have no name. They have 3% of the flood, and must triple their area.

A warm tracker also named a /24 in four pieces around a service, although its carpet was several times that service's SYNs. The quiet half needs ten samples, and the whole some thirty, so the half won by a few hundredths of a second. A quiet part now waits for up to half a second while its block has six times its usual samples since the part began. Of 60 such carpets at five rates, 55 are named whole, where 31 were.

## A walk that stays in pieces

A walk is named as a whole when a new stretch begins after an earlier one has ended. A /20 with a round of 2.8 s was named as its quarters, which are each calm for 2.1 s, so they ended and returned by luck. The quarter that returned was the only one that had ended, and its own past did not count. It now does, and so does an old stretch that is still seen to move.

The first such end still leaves a gap, if no stretch has ended before. To let a moving carpet's end wait for its neighbour was dropped on paper: it is by those ends that a walk is known.

## A host's entrances in its carpet

A flood on one host of a carpet stands apart after some ten samples. Those before counted for the carpet, and one is enough to list a router for good: 30 of 36 carpets had the entrances of a later, modest flood on a host. A host that has most of the samples of the routers which are new to the carpet now waits for the next review. None of those carpets has them any more.

If both begin together, and the host has a tenth of a loud carpet, 10 of 12 still do: the carpet is named from samples in which the host does not yet stand out. The other way round is no fault. The carpet's packets to that host do enter through the carpet's routers, and count in the host's size.

## What it costs

76 s of an outside generator's datagrams, with 64 routers and three carpets, took 46.39 billion instructions to replay before, and 46.87 with the first form of these changes. Nearly half of the rise was the areas' gauges looking up each sample's surplus. A gauge now does that only once it is a third full, which spares the quiet areas' gauge too.

The last form took 45.95 billion, but that build has also lost the tracker's second mode. In its profile the gauges' lookups and upkeep are within 0.01 billion of what they were at first.

| replay, on a fresh seed | before | after |
|---|---|---|
| 80 floods in two regions: named, named exactly, mean delay, unknown | 80, 80, 0.70 s, 0 s | 80, 79, 0.70 s, 0.03 s |
| 32 carpets | 26, 26, 3.10 s, 2.54 s | 26, 26, 3.10 s, 2.53 s |
| 47 crowds, reroutes and forgeries, with the first form | no attack or unknown | no attack or unknown |

The one inexact name is a /22 that came 35 ms before its /20. With eight throws of the daemons' dice, that happened four times before and three times after.

## The first baselines

A snapshot makes its successor warm from 7 s after a first start, but saves came at 5 and 10 s. A flood that begins before 6 s is learned with no crash too, so a crash lost those that began between 6 and 10 s. The collector now saves at once when a cell gets that far. What is left is a flood that begins in the seventh second, with a crash in the same one.

## Not cured

**Sides at every block's edge.** Two /24s across the middle of a /16 must pass that block's limit, and 80,000 SYNs a second were named on 4 of 16 such pairs. So we let every block send notices, for carpets older than 4 s that did not go on in their sibling. Eight pairs with 70,000 were then all named. But a range of a /23 and a /22 now had its /23 named first. The /22's first /24 became the fringe of that, and its other three had no name 6 s later. Why the /22 was not named around that hole is not traced. The change was dropped.

**A cold collector beside a warm twin.** If it was down as a modest flood began, and the servers have no baselines for it, it learns the flood. Nothing is handed over while the twin follows that, so it never [unlearns](what-a-restart-forgets.md). Sixteen scenes in which the servers had merely restarted did not show it. Neither cure was built:

- Hand each open run to the owners that started after its onset. A warm one that disagrees would then answer that the flood is absent, which the fold's model does not cover yet.
- Go on asking for baselines after an empty answer. A deposit would have to say since when it has been learned, or the collector would be satisfied with its own.
