# Effect: senders sum the routers' marks

Nobody could tell whether a rule worked. A [profile](profiles.md) had one share of dropped packets, but no course in time, no router to blame, and nothing that a controller could act on.

## Where the sums are made

| option | why not, or why |
|---|---|
| Work the steps out from a profile's 1,024 headers | By arithmetic: 50 headers a step in an attack of 20 s, and under 2 after ten minutes |
| Senders stream each router's sums, and servers keep the series | By arithmetic: 10,000 attacks at 12 routers are 1.2 MB/s, and the budget is 340 kB/s. A server's death would also lose its series |
| The tracker counts drops | Owners in servers have the marks, but verdicts would carry the cost, and it needs a path for each layout |
| A sender sums all of its routers, and the server splits that by the headers' shares | Wrong where collectors overlap in part. If one set of routers leaks and the other drops all, it gives 25% dropped for a true 50% |
| **A sender sums each set of routers, from the samples that it copies anyway** | It adds nothing to a calm sample. The series is one more part of the profile's file, so it is copied, bounded and expired with that |

Only the last was built. A collector whose routers have different twins is told its sets every 2 s.

Two versions of a series merge as wholes: the one that has seen more stands for the time that both know. The larger of each step would be simpler, but is biased by 0.56 standard deviations, which is 20% at 8 samples a step.

## When rules have failed

The first form compared what passes with what is dropped. Each plain way to trim that sum has a hole:

- If the drops are not trimmed, one liar hides any failure behind drops that it makes up.
- If the f largest drops are left out, a flood through two routers fails when only the victim's own traffic passes.
- Either way, a flood that stops "fails" until its attack ends, since all that is left is the victim's own traffic, and that passes.

So drops are capped at the traffic of the router after the f loudest, and what passes must be a third of the attack's sure size and a tenth of its peak. The share is a third, and not the tenth that mining aims at, because the victim's own traffic of the same vectors is in the sum and is often not known. The price is that rules which stop 70% do not fail by effect.

The controller polls 32 attacks at a time. A list that servers keep for all attacks would need every sender's rates all the time.

## What went wrong

- **A thin flood's first steps read 2.5 times too high** in a campaign of 2,000. They came from the blind picks, which counted as fine by their mean over some seconds, while the newest were one in seven. Such steps are now null.
- **An attack that somebody read was not sampled in full,** although the manual said so. It kept more headers, but all victims shared the recorder's 4,096 counters. Among 10,000, steps of a true 100 samples a second read 40 to 104. Detailed victims now have counters of their own. That alone still gave 76 to 111, because their bitmap let in 1.6% of the campaign, and exactly onto their counters. With 32 times the bits, the steps are exact.
- **A flood of 4,700 samples a second read 22% too high for 3 s** amid a campaign. Each counter in use had the same quota, although most were of thin floods and used a fraction of theirs. The quota is now the largest that keeps the sum of the counters' demands within the bound.
- **An attack listed routers that had only the victim's own traffic** as entrances, once its vectors included that kind. A busy service would have got them blamed, so a leak must now be 2% of a dropping router's bits.
- **A campaign's ends could be lost.** Nothing renews a watch after its end, a sender dropped it after 120 s, and the steps make saving 10,000 long attacks take longer than that. It now stays for 11 minutes, unless its room is needed.
- **`/v1/passing` refused every query** for half an hour, since it stood among the routes that take no parameters. All tests in virtual time passed. The test at a hub found it.
- **A reader waited 400 ms for a collector that had just died,** although its twin had answered. It now waits 10 ms for a twin.
- In one run of a campaign, 7 of 18 small attacks had no steps for their first 8 to 14 s. That run did not record when they were named, and a late verdict would explain it. It did not recur.

## What it costs

`evidence_cost`, built without LTO, on a core of its own at a load of 90. These are nanoseconds for each sample in two runs, before and after the second bank of counters. Both have the sums, and the traffic that rules are mined from.

| open attacks | their share of the samples | reading thread, before | after | gathering, before | after |
|---|---|---|---|---|---|
| none | | 1.2, 1.6 | 1.5, 1.3 | 0.6, 0.5 | 0.6, 0.5 |
| 1 | 90% | 15, 15 | 14, 15 | 19, 18 | 16, 17 |
| 10,000 | 1% | 9.4, 9.7 | 8.5, 8.8 | 33, 33 | 32, 32 |
| 10,000 | 90% | 28, 28 | 31, 21 | 215, 221 | 266, 192 |

Gathering in a campaign took 66 to 106 ns with profiles alone, in another build. The daemon holds it to a tenth of a core, so the difference costs samples, and no CPU. The likely part is each router's tally, which is inserted into a sorted list. That was not profiled.

With 10,000 attacks on real processes, 100 routers and one core for each server, a collector's evidence thread took 0.13 to 0.17 cores and a server's 0.05. One server and then one collector were killed, and none of 350 reads failed. The median `/effect` took 31 to 287 ms, and the slowest 475. In 30 s after the floods' end, the two servers that had lived had 96% of the files.
