# One rule for floods by victim

0.3.0 scored whole links, and named 0 to 15% of the attacks on two simulators that we had not written. The plan was a trimmed sum
for each victim, with two tiers of shape. A throwaway model of it caught 81 to 85%, and one liar beat it in four ways. This is what we built, and
what went wrong on the way. "Outside" is a generator that shares no code with ours; "ours" is `lab/routers`. Figures are from replays in virtual time.

## Everything is a sum over routers

A ratio cannot be trimmed: a liar who is kept can add a million samples and a million of normal, and so dilute it. So each test is a sum
of one number for each router. The rise is Poisson's log-likelihood ratio for a fixed multiple, `s ln r - (r - 1) m`. At r = 7 that is
just "three times the normal, and six to nine samples more". Two larger multiples serve hosts whose normal is near nothing.

Shape works the same way. Each shape names the traffic that would explain it, and how much one such sample explains. What is left must reach a
count that follows from the likest service: a VPN with 70% of full packets shows 40 in a row once in a million times.

Sources resisted this, since one source passes many routers and a liar can repeat them all. Counting those that only one router saw lets a
copier erase them. Now routers take turns to pick a source, so a copier gets as many as an honest router.

We meant the judge to weigh every router's figures. A cell of 1,250 with a quarter lying would need seven pages a claim (estimated). Collectors
are trusted anyway, so one that has more than f members applies the rule itself, and tables are sent only where a group is spread.

## What each part earns

Each was switched off in turn, on the tests, on 0.08 region-days of our calm with f = 0, on 178 of our floods, and on 80 of the outside generator's
in a cell of 250 (90.5% caught at the time).

| without | what happened |
|---|---|
| what other traffic explains | 14 false alarms in calm, 17 among the floods |
| many sources | 166 false alarms in calm |
| doubt about a young normal | 26 wrong verdicts; 2.6 points more caught |
| the shape "one size, scattered ports" | 5.7 points fewer caught |
| the two larger multiples | 2.9 points fewer |
| a lower bar for certain shapes | the median rose from 1,244 to 1,450 ms |
| leaving out a carpet's loudest parts | one wrong name |
| weighing again just as a burst is ruled out | the median rose from 72 to 92 ms |
| the normal from before a key was picked | 7.8 points **more** caught. That was collisions in one shared table. With a table for each class it costs about 2.6, and we kept it: a host near the count would otherwise never have a normal (argued) |
| a longer calm for floods that only just pass | nothing, and they still flapped. **Deleted** for three quarters of the limit while open |
| ten smaller parts | nothing on either generator. Each now has a test that fails without it |

Two later parts also have such tests: the price of picking the luckiest lone vantages, and the wait for enough samples before a carpet is named. That wait
made one more patch idle, a harmonic mean of the weights of a drowning router, so it was deleted too.

## Wrong answers that we found, by where they showed

| where | what | cause |
|---|---|---|
| outside | Calm /24s alarmed at 12 s, and for ever after | A normal of 3 s is noise, and an open attack froze it. Now normals are doubted by their age, and frozen only while a flood shows |
| outside | A /22 ended, and the /20 around it began | We listed the newest addresses, and after a flood those are calm ones |
| real processes | A flood missed just after a restart | A restored tracker took each new key for one that had always been there |
| ours | Floods of one size missed | VLAN tags gave one packet two lengths. The decoder now gives one |
| ours | A liar framed a failover | Traffic that had left the old router counted as evidence |
| ours, 30 region-days | 53 scans named | They borrowed the sources of calm SYNs |
| the same | 6 services crossed the ceiling | One sample of a coarse router outweighed forty fine ones; and a start dated late raises a rate |
| the same | 2 resolvers named | Four large answers in a row |
| 30 more, with fresh seeds | 5 ICMP scans that liars framed; a speed test | Eight sources were too few for a prefix; uploads did not explain acknowledgements |
| `wrk`, 800 connections | Named as an ACK flood | All requests were alike. Source ports that come back now explain them, up to 2,000 packets a second each: at 10,000, floods from bots with fixed ports were explained too |
| ours | 20 Gbit/s of full ACK segments missed | They were thinned sixteenfold, like downloads, and bots with fixed ports passed for connections. Pushes alone now mark an upload |
| ours | DNS floods held open for 15 s | Their answers of under 1,200 bytes explained the larger ones |
| tests | An attack ended while its two witnesses were silent, one after the other | The first had left the list of entrances; the second had counted as heard |
| tests | A burst passed for a flood | A trickle before it was taken for its start |
| the page | An unconfirmed flood faded after a minute | It was learned. Now a router does not learn what is a flood on its samples alone, which no liar can cause |

The first version caught 96 to 100% of the outside population. After these cures, three seeds that we had never run gave 93% with guards of four, 93% with guards of one, and 86% with none. Three more, on real processes, gave 89, 87 and 85%. Nearly all the loss is among floods of a few samples a second, and most of it in carpets.

## Where we left the plan

- The calm that ends an attack grows smoothly from 2 to 15 s. With a step at 20 samples a second, the parts of a plain carpet would fall on the wrong side (argued).
- A liar's row counts as no less than minus one *sample of other traffic*, which can explain up to 200 of the flood's. With a plain minus one, f honest rows of a crowd are forgiven, and it alarms (argued).
- UDP of one size from 72 to 299 bytes needs the ceiling, because voice is just that.

## Not done

An abrupt flood is confirmed after 55 ms and about two datagrams, since a sample is known only to lie between its datagram and the one before. At 90 samples a second
a router, that is 85 to 120 ms. Placing samples within a datagram by the calm ones around them would save some 8 ms (estimated), and weaken the promise on bursts.
