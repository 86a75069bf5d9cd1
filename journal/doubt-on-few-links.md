# A third answer for a rise on a few links

## The problem

Short UDP or the usual mix on a few links is a flood, a game or a failover. 0.7.0 guessed which from repeated blocks of sources and destinations, from a history of visited blocks, and from the links' claimed normals. Five known issues were wrong answers of those guesses, in both directions: forged sources or two blocks in turn read clear, and a large failover or three games in a row raised an alarm. [Each earlier fix](bugs/few-links-were-late-or-missed.md) had traded one for the other.

## The rule

More than f + e witnesses whose rises pass the cell's floor deny the clear. The alarm stays for hostile classes, for q + e + 1 witnesses of short UDP, and for the median. The judge reads no source address for this, and no history of blocks.

| option | why not |
|---|---|
| Leave a rise that is aimed at one protected block to the tracker | A walk has one block at each moment, so without the history of visits it would read clear, where 0.7.0 alarmed. Argued |
| Keep the threshold of 1.7 times the cell's normal for the usual mix | It needs the links' normals, which a new judge lacks for seconds, and it read clear in a flood of 5 times on a fifth of the links |
| Hold the doubt for 2 s, as 0.7.0 held its one case | Every named flood of short UDP would end in a second of unknown, since the attack's lease ends before the calm begins. The floor falls to 70% instead. Argued, and the chosen form has a test |
| Learn a doubted rise after ten minutes | An attacker could triple a few links' normals every ten minutes. The ordinary learning stays: 160 minutes for four times the normal, and 556 for ten times |
| Always ask f + 3 witnesses of short UDP | In cells of up to 13 routers that would take the rule of q + e + 1 from a scattered flood. So two links of an unaimed service and the liars still alarm |
| List the rise in a status's `unconfirmed` | Its `victim` is a prefix for every reader of 0.7.0, and a policy may act on it. A null would break those, and a /0 could be diverted. So the status has it in its reason, and `/v1/unconfirmed` gives it, with a null victim, to those who ask with `links=true` |

## What it costs, and failovers

The share of time that regions read unknown in `calm-trusting.toml`, which has no attack, 300 changes in services and ten reroutes in half an hour, and tolerates no liar:

| rule | seed 71200 | 71201 | 71202 | 71203 | mean |
|---|---|---|---|---|---|
| 0.7.0's guesses | 1.14% | 0.00 | 0.40 | 0.12 | 0.42 |
| The third answer | 1.17 | 0.00 | 1.05 | 0.59 | 0.70 |
| With falls | 1.16 | 0.00 | 0.96 | 0.50 | 0.66 |

The aim is 0.5%. Our guess was that games and crowds on one host cost the difference, and we were about to leave aimed rises to the tracker. That would have made a walk read clear, and gained nothing. `rig evaluate --list` now prints the reasons for unknown, and each new one was a reroute: two or three links had tripled, for the reroute's 20 s. The same showed with no services at all.

A failover does not give the same samples as a flood, since other links lose what those gain. But reports had no room for a loss: a score stops at 0. A calm link now reports a fall to under half of its normal, and a link that abstains as vanished has lost its whole normal. That is evidence, where 0.7.0's test of the cell's sum was a threshold that left smaller floods clear.

| option | why not |
|---|---|
| Count silent links as lost, as 0.7.0 did | A flood can drown their exports |
| Count any fall | Chance falls add up over a thousand links, and one very large link would make the status flap |
| Level the falls, as the rises are for the floor | f liars could then multiply one honest fall by f + 1. Both sums are trimmed |

Falls gained little in that file, which **still misses the aim**: its reroutes move either 30% of a link's traffic, or all of it from a router that then sends nothing, not even counters. Where ten reroutes of 20 s in five minutes each moved 90%, regions read unknown for 20.3% of the time without falls, and never with them. A real failover lasts for hours, so they stay.

A failover from f links or fewer stays in doubt. A report with scores takes two more bytes, and its parser lost a branch.

## Limits of the cure

A flood of the usual mix on a few links reads clear while a failover of half its size is going on, as it did in 0.7.0. A sender keeps its links' floods through an outage of the judges, but those judge only alarms from them, so a doubt in that time is not listed.
