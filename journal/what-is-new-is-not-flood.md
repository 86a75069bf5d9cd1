# What is new is not flood, and what one router shows may be true

[Mined rules](mining-again.md) dropped whole services in two ways. Whatever was new in the attack's class counted as flood. And a service that only f routers or a sample or two showed was overruled, although sparing it cost nothing.

The figures are from the same outside loop, with seven more scenes, on a machine with a load of 60 to 130. "Before" is one run, and "after" six.

| service | flood | lost before | after |
|---|---|---|---|
| A QUIC download that begins 5 s in | UDP of 540 to 750 bytes | 76%, all of it from when it began | 0 |
| The same, 3.5 s in | UDP of 60 to 1,460 bytes | 84% | 0 |
| One stream that two routers show, as with a liar's echo | UDP of 540 to 750 bytes | 82% | 0 |
| A tunnel by one router, on a seldom sampled host | UDP of its length | 66% | 0 |
| Clients with bare SYNs, by one router | SYNs to another port | 99.7% | 0.1 to 0.7% |
| Calls by one router | UDP of 60 to 1,460 bytes | 1.3% | **0.1 to 6.5%** |
| A poller by one router, under a merged rule | SSDP on 300 neighbours | 53% | 0.4 to 0.5%, in two runs |

The calls were not cured. Their one run before was probably a lucky one, since an earlier scene had lost them all. With the last commit but one, the bare SYNs were lost whole in one run of eight. That was not traced: either the calm had under two of their samples, or it came after the rules had settled.

## Transfers

| test for "no flood" | verdict |
|---|---|
| Any flow that recurs | One real capture is 11 flows, and another has half of its packets from one reflector |
| Add streams to the calm | A botnet's heaviest members would then take away the rule for all of it |
| Never mine QUIC | QUIC reflection exists. It is mined if the attack begins with it |
| Streams from up to four addresses gain nothing and show no value | Chosen. They are still dropped if the flood's own rule matches them |

A spared transfer would have been a shortfall from a tenth of the flood on, which a liar's echo could bring about. It now counts from a third, as for `/v1/passing`. The price is that a later vector of four sources and under a third of the attack passes with no `otherwise`.

## Cutting rules

Overruling stays, and a last step cuts rules around any router's calm while 96% stays matched.

| wrong guess | what happened | cure |
|---|---|---|
| Any calm sample's port is worth a cut | Eight rules slipped between the calls' samples. That hid the calls from every later check, and 18.5% were lost | A port must have a quarter of what the rules match at its router |
| A cut may cost 0.5% more than the rules already miss | Each read could spend that again | One bound for all cuts |
| Only the first read has too few samples to overrule | The second, 60 ms later, overruled by chance in four runs of eight, and the third undid it | Nobody is overruled in the first 1.5 s while half is matched |
| A 4.8% miss in the samples is under 10% | The searching liar gave each of five rules its own lengths, and 10.5% of the packets passed | Each further range of lengths is charged f + 1 samples |

What still harms the calls: only services that over f routers show get an outline. So a rule for 129 to 199 bytes is found when their samples have none of those lengths. Outlines for one router's services were not tried.

A deeper search (`FIRST_SEED=100 SEEDS=2 LIES=100`, before the last commit) did 0.09% harm at most. **It held six reflectors to 88.3% of their packets**, under the test's bar of 90%, by having the short ones left out. It stopped there, in its fourth case.

With seeds 200 to 239, the test of common floods misses one of its 180 cases in 23 seeds, and did in 21 before. The one that was read had 94.6% of the packets matched.

## The captures

Sparing all ordinary handshakes had cost the mixed SYN flood a third of its bits: 59.9%, and 94.6% on average over the nine. Offline and by packets, the mean was 93.7%.

Most of those SYNs go to two ports from two addresses. A rule for the ports would shut out a service that is too rare to be sampled, so the rule names the address too. That gave 91.5%, and 97.3% on average, or 96.6% offline. It does nothing for a source that enters by one router.

The SYN-ACK capture went from 94% to 87%. It has UDP streams, one of them to port 1194, and those may be its victim's own. They are now transfers. Its runs varied from 83 to 98%.

## Merged rules

A bystander that f routers show is spared while the budget has room. A fixed share of the budget was rejected, since a liar could then push a victim into `otherwise`. The planner takes the places back before it lets any victim go without.

Cutting a merged rule uncovers the flooded addresses that have no attack yet. That lasted up to 0.25 s for 2 of 300, and up to 1.3 s for 30 when detection was slow. A liar can cause it.

## Stepping down, and trickles

Any count of marking routers can be lowered by f, and 2f + 1 would keep every rule of a flood with two entrances. The sound test is that no entrance hides the flood: each has marked a drop, or shown the packets 2 s after the rule. A restarted controller does not know the entrances that fell silent before.

A trickle is told from a service by time. Ten samples that all lie in the later half of the calm do so by chance once in a thousand. The loop's trickle did not withhold the rule before either, so only the miner's test shows this cure.
