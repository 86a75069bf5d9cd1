# A campaign at the controller

All timings are from a VM with 32 cores and a load of 60 to 120, on cores of their own, with builds that lack LTO. Compare them only with each other.

## The problem

Reflection on 2,000 hosts of three customers, with room for 300 rules at a real BIRD: the rules dropped 7.7%, 33.4% and 0.0% of the three floods. Half of the places went to fragments, which the floods lacked. BIRD saw 3,536 changes. No message said that 1,850 victims had nothing.

## Merging

| question | options | choice |
|---|---|---|
| Where? | A layer beneath the tables would need its own holds, releases and saved state | Move the victims' grants to the wider rule, as for hosts' diversions. A shared route already costs the same among 100,000 victims as among 100 |
| How wide? | The whole row never changes again, but two hosts could put a rule on a /8 | The narrowest prefix around the victims. It widens only when the budget is full again. Scattered victims give the whole row at the first merge anyway |
| Across different policies that would take the same step? | `widen` can do that, but walks every policy's prefix in the row for each victim | No. A binary search finds the widest prefix that nothing divides. A customer with 100 hosts of their own policy needs more rules |
| Before or after displacing? | Diversions displace a held route first | Before. A pulsing campaign would otherwise never merge, and lose each rule between pulses |
| Its weight? | By its largest flood, one host of twice that size displaced a thousand | The sum |
| When does it end? | Never parting lets a trickle of victims keep a /17 filtered for ever. Parting each rule that would fit has the groups part and merge in turn | When all rules together need half of the budget or less |

The one place that the merged rule needs must be freed first. With one batch for the withdrawals and the next for the announcement, every victim lapses for a round trip. Merging one place early would merge rules that fit. So a batch now has just the withdrawals that make room, and the announcement. The longest lapse at BIRD is 1 ms, for one address.

A row lists only 32 attacks, so the page first showed the others under a merged rule as unmitigated. Going by prefix alone would show a SYN flood under an NTP rule as mitigated. The row now names its vectors.

**A hang.** A merged rule that had just been displaced was still in the index, so its victims joined it again, and lost it again. The random test found that at once, once it had a prefix list. I had run it without a time limit.

In four of six runs, the same campaign had 100% of each flood's bits dropped, by four rules, with no calm traffic lost. The table stood still once the last victims had been named. In the other two the cores were contended, and detection named up to half of the hosts 12 to 25 s late. The rules of the few that it had named fitted the budget, so they were not merged, and 76% and 43% of the worst flood was dropped. Both were on the later of two builds, which had four of the runs, and [the cause](what-a-campaign-lost.md#a-tracker-that-was-behind-weighed-a-16-for-each-host) was found later. A seventh run was void.

## Fragments

A verdict does not say whether a flood has fragments, since detection counts any beside a reflector's answers as that reflector's. So the rule could not simply go. For reflectors whose answers fit one packet it became spare. At first it took any free place. Merges free a hundred places at once, so 1,098 of 2,514 changes were spare rules coming and going. Now it gets one only while half of the budget would do, and there are about 2,000 changes in all.

## What a merged rule may harm

It must spare ordinary traffic of any kind. That leaves services which look like the flood, such as a poller of SNMP. A sample of 1,024 calm headers of a /17 would miss a small one, so collectors return only what the rule matches. Waiting for that answer would hold up all victims, and trigger their `otherwise`. So the rule goes out first, and is cut afterwards. A service that only f routers carry is not spared, since a liar sends the same.

## Rules that cannot be merged

With `broad` rules for ICMP on the same 2,000 hosts, the table had 44 changes in the 28 s in which the floods were steady. About 2,700 came in the 12 s after they had stopped. Each end frees a place for an attack whose own end is not recorded yet. I had expected floods of like size to displace each other. A verdict's doubling rule already prevents that, so this was left.

## Escalation

The cluster can say that a flood passes, but knows nothing of rules. A rule's date is no guide either, since its session may just have come back. So the answer must come twice, 5 s apart, with the same rules in force both times. A failure stands for the whole attack: liars can make up drops, and a diversion can hide the flood. Each victim under a merged rule is judged by itself, lest one host's trouble divert a thousand.

## A large flood amid a campaign

A played server names 10,000 hosts within a second, as the storm does, and adds a flood of 10 Gbit/s to each verdict. The controller has two cores, a Flowspec policy and a webhook. Planning cost about 200 µs a victim, and verdicts were taken strictly in turn.

| | the slowest large flood's rule, after its verdict | the plan's CPU |
|---|---|---|
| Before, three runs | 1,377, 1,500 and 2,127 ms | 1.9 to 2.4 s |
| Reading ahead, and planning neighbours together, three runs | 65, 105 and 123 ms | 0.9 to 1.4 s |

Reading ahead gives the first column: each verdict's twelve largest attacks are planned at once. The order gives the second, since a slice of twelve then touches one merged rule and not twelve. They were not measured apart. A threshold for what counts as large fails whenever a campaign has one large victim of its own. A verdict with any end used to be planned in one piece.

With 100,000 victims in a second, the slowest such rule took 19.4 s before, and 327 ms now, in one run each. The controller peaked at 0.7 GB, and at 1.2 to 1.5 GB with a diversion for each victim.

End to end at BIRD, a SYN flood amid 2,000 victims got its rule 115 to 162 ms after its onset in five runs, and 404 ms in one of those with late names. Amid 10,000 thin ones, many of which detection took for carpets, it took 404 ms in one run, and I did not find out which part that was. Two runs with the victims further apart were void, since the simulated routers stalled.

## Webhooks

10,000 diversions on the same rig. The target is a p99 of 100 ms.

| receiver | before, ms | with connections kept for 100 ms |
|---|---|---|
| closes each connection, as the storm's does | 420, 433, 451, 709 | 421, 466 |
| keeps them open | 445 | 178, 240 |

**The target is missed.** The verdicts come at up to 24,000 routes a second. A bare epoll loop in C needs 43 to 47 µs for each request to the closing receiver, and that receiver 42 µs on its one core. So the roofline is about 22,000 a second, and leaves the controller 45 µs a route for all else. It takes some 85 µs for the request, of which 65 are in the kernel, and 75 to plan and note it. No function of the plan has over a tenth of that. Several routes in one request would meet the target, but change what every receiver must parse.

I had rejected kept connections, since a firewall may forget one and a simple receiver serves one at a time. A life of 100 ms avoids both, and a request that fails on a kept connection is sent again on a new one. Counting flights less often and sizing vectors exactly came with it, and gained nothing that these runs can show.

## Messages

The notifier follows the cluster by itself. Having the plan tell it of each victim would cost the plan a thousand notes whenever one merged rule changes. It reads the controller's list instead, on its own thread, for a tenth of a core at most. `/v1/customers` uses the same index. A campaign's message counts only victims that a policy asks something for, or every small flood below a threshold would cause one each minute.
