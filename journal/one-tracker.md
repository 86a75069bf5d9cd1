# One tracker decides a group

## The problem

Detection in 0.5.0 had about 60 known wrong answers, and fixing them one by one no longer shortened the list. A review, done by a model, traced 45 of them to four choices. Samples were filed by their arrival, baselines were private means that alarms froze, a flood had no state of its own, and carpets were named greedily. The rule also ran twice, in the collector and on abridged tables in the judge, so each fix had to be made twice.

## The options

| design | why, or why not |
|---|---|
| Go on fixing the collector and the judge | What a collector learned depended on a lossy note from a judge, which depended on what the collector had claimed. |
| One tracker, and refuse lone vantages | It is the simplest, but it takes a feature away. |
| **One tracker, in the collector or in the judge** | Chosen. It runs wherever all of a group's samples meet. |

## The design

A sample counts for the narrowest open flood that claims it, and then for nothing else. Otherwise it goes into the logs of its host and its blocks. The rule of 0.5.0 weighs a log when it has risen, and only begins a flood. Whatever is still in a log after ten seconds of complete time is learned.

Three properties follow from that one path. No flood is learned, since its samples have left the logs. No attack takes another's vector or size. And an open flood is never weighed again.

Ends, sizes, baselines and memory each have their own file: `ending-a-flood.md`, `sizing-a-flood.md`, `baselines-that-remember.md` and `a-full-tracker.md`.

## Old beside new

Both pipelines got the same datagrams in the rig. Each scenario was cut to one region and 450 s, on three fresh seeds. The old pipeline already had this round's fixes to its shapes.

| scenario | floods | caught, old and new | sized within 25% | median, ms | wrong records |
|---|---|---|---|---|---|
| `coarse` | 130 | 93.8%, 93.8% | 60%, 96% | 555, 549 | 16, 1 |
| `unguarded` | 126 | 83.3%, 83.3% | 72%, 86% | 1,030, 985 | 12, 0 |

An outside generator's population of attacks gave 800 floods on ten fresh seeds. The old pipeline had twin collectors there, and the new one had a single one.

| | old | new |
|---|---|---|
| named | 773 | 774 |
| weighted share caught | 94.6% | 95.0% |
| of the 785 that give their guard about 15 samples beyond its loudest router | 765 | 766 |
| attacks that stayed open too long | 1 | 1 |

Hosts were named as soon as before, and carpets 48 ms later in the median, since a prefix now needs proof that its flood is spread. Of the 19 misses, 8 were small UDP and 5 bare ACKs, both of which look like services.

There was no false attack in one run of that generator's harmless events, in 28 region-hours of `calm-trusting`, or in 4 of `calm`. That is 1.3 region-days, and 0.5.0 was held to 32.

So the tracker catches what the old code caught, which is no surprise, since the rule is the same. It gains in sizes and ends.

The aim was 99% of the floods that give 15 samples beyond the f loudest routers. Both pipelines reach 97.5% in `coarse` and 91.9% in `unguarded`. The tracker's twelve misses all have shapes that need more samples, because a service could send them:

| misses | flood | samples a second | what its shape needs |
|---|---|---|---|
| 5 | UDP of varied sizes to scattered ports | 1 to 10 | 134 samples or more, to rule out calls |
| 3 | TCP data of one size | 6 to 15 | 192, to rule out open connections |
| 2 | small UDP, mixed with a thinner amplifier | 3 and 11 | 40, or the ceiling |
| 1 | another protocol, of one size | 2 | 40, to rule out a VPN |
| 1 | UDP of varied sizes to one port | 14 | the ceiling, since a game looks the same |

## What it costs

`crates/tracker/examples/cost.rs` plays 1,250 routers with 40,000 calm samples a second, and then a campaign. These figures are from a release build on idle cores of a busy machine.

| victims | samples a second | ns a sample | cores | all named in | an idle poll |
|---|---|---|---|---|---|
| none | 40,000 | 400 to 600 | 0.02 | | 30 ns |
| 1,000 | 95,000 | 960 | 0.09 | 0.8 s | 40 ns |
| 10,000 | 545,000 | 1,600 | 0.88 | 0.8 s | 30 ns |
| 100,000 | 1,045,000 | 3,400 | 3.6 | two thirds of them in 30 s | never idle |

The last row overloads its one core, and names nothing too widely. In every campaign a large new flood was named in 65 ms. A change of one prefix among a million takes 0.5 ms.

A sample takes the same steps however many floods are open, but more of them miss the cache. Fetching a flood's tallies ahead cut the counting from 1,150 to 960 ns with 10,000 victims.

## Wrong guesses

- We took the first tracker for nearly right, since it passed some 60 tests of its own. With the old detection's tests ported, 16 of 117 failed. Those tests record traps that nobody thinks of twice.
- We weighed a long window only six times in its length, to save work. A thin flood that passed on its last samples could then be missed. A short log is now weighed whenever 2 ms have passed for each of its samples.
- A tracker that had loaded its baselines and heard no router yet reported a backlog that it would not work on. Its collector spun. A test with a restart during a silence hung on that.

## The bugs that it removes

- A weakening flood ended and began again, and so did a ramp.
- An attack stayed open for 15 s after a restart of the servers, and for 45 s after a router had backed off.
- A slow ramp was learned at any size.
- A flood within 16 s of a move to another collector was learned.
- A returning collector named a service that had grown meanwhile.
- A service stayed an attack if all collectors started cold during a flood.
- A new prefix's standing traffic was named after a crash or a restart.
- Innocent prefixes were named after an overload, and sizes read under half during one.
- A busy host with a ceiling had too high a peak, and entrances that carried no flood.
- An NTP flood was also named `udp`.
- A full table of keys hid floods.
