# A block with no name

The code is `crates/tracker/src/onset/unnamed.rs`. All figures are from the rig, with one collector for eight routers.

## The problem

A block could pass the rule as a whole while no prefix in it passed the tests of spread. The region then read clear. Only one case held calm back: an undecided prefix of a certain shape, once, for 500 ms.

Those tests cannot be loosened. The first hops of a carpet give the same samples as a few short carpets, and a wide name diverts innocent addresses.

## The change

Such a block stops the tracker's calm, and is listed as unconfirmed. The wait of 500 ms for undecided prefixes is gone. The lease in hand covers an ordinary onset, so a carpet that is named within a second makes no status blink.

The table has the seconds of clear in 28 s of NTP that hops among the /24s of a /16. The links were so large that they raised no alarm.

| each hop | packets a second | clear before | clear now | unknown now |
|---|---|---|---|---|
| 0.1 s | 300,000 | 1.4 | 0 | 1.4 |
| 0.25 s | 100,000 | 1.9 | 0 | 1.9 |
| 0.5 s | 60,000 | 7.1 | 0 | 7.1 |
| 1 s | 60,000 | 15.0 | 0 | 15.0 |

Four walks at 100,000 packets a second read clear neither before nor now. Slower ones at 70,000 did before, and do not now.

## What keeps it honest

- **Liars.** The block must pass without its f loudest routers.
- **A few busy hosts.** Three game servers under their ceilings can pass their block's. Five hosts under the floor of SYNs would never be learned, and would keep the region unknown for days. So the block must also pass without its seven busiest hosts, which are too few for a carpet.
- **Which seven.** By plain counts, a liar's decoys could take all seven places. By trimmed counts, a host that enters through one router has none. So the seven busiest by trimmed counts are left out, and at each router its own seven.
- **Its end.** It lasts about 2 s beyond the last samples. A service's shape also ends when it has been learned.

It is sought only when unconfirmed floods are, which is once a second while it stands.

## Ranges

A range across the middle of a wide prefix has no one name, and each side had to pass its own limit. So up to twice the limit went unnamed. A thin carpet around a busy host had the same fault, since only the quiet prefixes beside that host can be named.

A block that passes without a name now asks the tree for carpets at half of their floors. Those that touch share one limit, by their samples. Their own keys then name them by the ordinary rule, and each keeps its share while it is open. A new owner does not inherit that share, so after a restart such an attack may end and begin again.

Around a busy host the whole never triples, so its quiet areas are tried together. 85,000 SYNs a second on such a /24 were named in none of six scenes before, and are in all six now, though after up to 15 s. At 65,000 they still are not, since leaving out the loudest router and seven hosts takes a quarter of so few samples.

We first meant to let two touching carpets of one length be each other's fringe. Each would then need a third of the other, and neither would end however far both fell.

## What it costs

Trying the quiet areas at first cost 13% of the CPU of a harmless replay, since each try counted hosts and built a second window. One pass over the samples now rules most tries out, and the whole search takes about 0.1%.

That replay, of crowds, failovers and forgeries, was 99.999% available before and after. One with 80 floods went from 99.999% to 99.995%, named the same 77, and listed two more blocks as unconfirmed. Three hours of `calm-trusting`, with 900 changes in services, had no unnamed block.

## The loud walk

A carpet of 14 million packets a second that walked through a /22 was only half named after 19 s. It is seed 27 of the random carpets, and failed each time. Its log had over 400 verdicts: the /22 was named in every round, and ended at once.

At that rate each host that the walk had passed since the last review stood out of the carpet, and was released for 9.6 s. The test of motion leaves loud hosts out, so it saw no walk. The carpet had no samples left.

While a carpet moves, a host is now released only if it was hit for over half of the review. A host that is attacked inside such a carpet waits for one more review. Of the seeds 13 to 72, only two still fail, both behind lone vantages and as before: 38, a range's thin end, and 68, where a part of a walk had no name for 0.8 s.

## What stays open

| fault | what we found |
|---|---|
| A carpet on a /12 under the floor of each /16 | Not built. Touching /16s could share a limit as a range does, but that would divert a million addresses for 0.06 packets a second each. A botnet's scan gives the same samples, so even unknown would be common |
| The seven neighbours of a busy host in a carpet | Not built. They have 3% of a /24's flood, which any name may leave as strays. To name the whole would put the busy host's own traffic under the carpet's rule |
| A narrow IPv6 carpet amid widely spread traffic | It needs no busy host: a /56 must triple its whole /48, since only areas far quieter than the mean have a gauge. A gauge for each area would cost every calm sample, and was not built |
| A carpet that begins with a denser quarter is named in pieces | 9 of 1,600 were, in a whole cell. We let a half wait whenever the other half has samples, even if the whole had failed the tests of spread. That left 7, which is within chance: the faults moved to quarters, and to the halves of the dense part. The change was dropped |
| A listed part with a busy service is named as its hosts | Replayed. The part has 3.5 times its baseline, so the rule would need some 1,600 samples, and a longest window holds under 700. Each host is truly over its own floor. To make them wait for the part would lose the flood |
