# An excuse supports clear only for the traffic that it explains

## The problem

Two excuses kept harmless traffic from reading unknown, and each forgave far more than it explained. Servers under their ceilings excused [a flood that hopped among hosts](bugs/hops-among-hosts-read-clear.md), and lost traffic excused [a flood on other links](bugs/a-fall-hid-a-flood.md). A false clear is worse than an unknown, so we fixed both and measured the price.

The test is one property: add twice the limit to a scene that reads clear, and the clear ends within 2 s. With hops of 5 to 500 ms, on four or eight links, on one or four hosts at a time, alone or among 24 servers, 0.8.0's rule failed 20 of 28 scenes.

| hops | seconds clear of 11, before | after |
|---|---|---|
| 10 ms, 3 million packets a second | 2.8 | 0 |
| 20 ms, 1.5 million | 11 | 0 |
| 50 ms, 1.5 million | 11 | 0 |
| 50 ms, 2 million | 7 | 0 |
| 100 ms, 1.5 million | 11 | 0 |

## Hosts

A host that the traffic has left is neither a server nor one of the seven busiest. A flood that has left hosts is held to a host's ceiling.

| option | result |
|---|---|
| Only take the servers' excuse from a host that has been gone for longer than it lasted | A reviewer's run left both rows of 50 ms as they were |
| Halve the limit of every unnamed block | Not run. Crowds would pay for what hops do |
| Count the time gone up to now | Not run. Servers that stop together would look like hops, so it counts up to the block's latest sample |
| No allowance for the gaps of sampling | 100 servers of 60,000 packets a second read unknown for 13.6 s of 20 |
| A stricter allowance, with only the routers whose visits lie inside the trimmed stay | 16 of 80 scenes were up to 1 s late, against 1 of 84 by 0.2 s in an earlier form of the chosen rule. We built it for a second of unknown among those servers on one seed, and then found the same second in the old code |
| Any two hosts that were left lower the limit | Two tests of ranges lost a name. Probably chance left two of a carpet's hosts, and that finding came before the one with the ranges. The hosts must now have had half a ceiling |

A host counts as left only if more than 2f routers show it. With fewer, a liar could choose its end, and so make a few servers read unknown.

## Links

Asking the falls for four fifths of the rises cures the two listed cases, but not the property: any older and larger fall still hides a flood. So the judge notes when each link fell or rose, and a fall explains only a rise that began at most 2 s after it. A larger share than four fifths was not tried, since reports round in steps of 19%.

## What it costs

The share of time that regions read unknown, by `rig evaluate --seed 480311 --runs 4`. The aim is 0.5% at most.

| scenario | before | after |
|---|---|---|
| `calm-dense.toml` | 0.16% | 0.28% |
| `calm-trusting.toml` | 0.21% | 0.21% |
| `calm.toml` | 0.01% | not measured |
| Ten reroutes of 20 s, in which 8 of 32 links hand on 90% (eight seeds) | 0.00% | 0.01% |

The new unknown that we saw listed was one rise on two or three links, and none came from blocks. These reroutes are short, so they do not show what a failover that lasts pays for being dated anew (below). The CPU cost is not known. The collectors took 391 s against 342 in the first file and 256 against 182 in the second, but on a machine that was far busier.

## What is left

- A fall as a flood begins still excuses it, if it is about as large. A fall of 2.4 million beside a flood of 3 million read clear for 1 s of 4. A flood of a fifth of a failover, on the links that took it, reads clear.
- One report dates a link anew, as a reviewer found. Links that hover at half of their normal renew an old fall, which then hides a flood as before. A failover whose links dip under their limits together reads unknown from then on, where 0.8.0 read clear. Both have a `known_bug_` test. A link should keep its date until it has been usual for some seconds.
- Several hosts at a time, each under twice its ceiling, are servers until the flood has left them: four for half a second each read clear for 2.5 s. Hops that return to a few hosts within a window, or that 2f routers or fewer show, were not tried, and should pass for servers as before.
- A small cell's floor for a link, and a link's limit of three times its normal, are thresholds and no excuses. This rule does nothing for the floods that stay under them.
