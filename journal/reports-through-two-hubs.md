# A controller's reports through two hubs

**The problem.** Two controllers with 6,144 routes each followed two hubs, with BIRD as the router. Nine rounds of `release --all` and `resume` should have put 55,307 withdrawals of each in the ledger. It had 24,003 and 22,006. And many orders of those rounds exited 3 after 5 s, although they were carried out.

That the counts were multiples of 2,000, the rows of one report, pointed at the reports and away from the ledger. My first guess for the exits had been a busy machine.

**The cause** was read from the code, and the fix bore it out. A controller keeps one chain of revisions for each address that it reports to. A hub passes each report to every server, so with two hubs a server got two chains under one name. Each report broke the other chain, and was answered with "send the whole list". A short list hid that, since it fits one report, and 0.7.0 did the same. A long one began again and again, and each new beginning forgot the withdrawals that had left the list unsent.

| option | why not, or why |
|---|---|
| One reporter, which sends the same report to all hubs | A hung hub would hold up the other's reports |
| One log of changes, which any report may overlap | It is the cleanest, and needs no timer. But it is a new protocol, with removals to be kept and two whole lists that may interleave |
| **A server keeps to one hub's chain until that is silent for 2 s** | Chosen. It takes only the withdrawals from the other. When that hub dies, the list and an order's outcome are 2 to 3 s late |

The others were not built. A backlog now also keeps its unsent withdrawals when the whole list begins again, as it does whenever one server behind a hub restarts.

| the same scene, with a server killed in three rounds | before | after |
|---|---|---|
| withdrawals in the ledger, of 122,902 | 46,009 | all, each once, in both zones and after a rebuild from a hub |
| `divert` or `release` just after a `resume` | often exit 3 | 0.2 to 0.8 s |
| `resume`, of 12,288 routes | mostly exit 3 | 2.8 to 5.4 s, and exit 0 |

All 16 processes shared three busy cores, and the run before shared them with two other scenes at first. `resume` is still close to its limit. Its command asks for the whole list ten times a second, which is probably a good part of that.

Each hub was then killed, paused, or cut off from one zone in turn. The controller never read down, and the slowest order took 2.3 s, when the followed hub hung.

## What a query costs

`diversions --attack`, for an attack with four withdrawn routes, took 17 to 41 ms with no others in the ledger, and 48 to 63 ms with 122,902 later ones. For the attack that had those, it took 5 s or more at its zone, and a hub gave up on it.

After 4,320 more orders, a server's kill and a backup, 322 orders had left the state. Each was in the log once, and the attack still listed its three.

## The upgrade from 0.7.0

Two zones and two hubs ran 0.7.0 with a controller, its speaker, BIRD and a webhook. They had confirmed and automatic diversions, blackholes and rules, a proposal, a release, manual routes, holds and a withdrawn route. Two floods passed and one ended while all servers were down, so they lay in the outboxes of 0.7.0's collectors. By the changelog's steps, BIRD and the webhook kept exactly their prefixes and rules, and those floods were dated within 1.5 s. But the diversions in force got the new default's NO_EXPORT at once, which would end one that goes to a provider, so the changelog says that. Orders differ only in the sequence of their approved rules, and in the digest of policies, which is gone. The way back gave the same routes. Lone vantages and ExaBGP were not in that scene.
