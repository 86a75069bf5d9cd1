# Flowspec rules from a flood's own samples

## The problem

The fixed rules know only a vector's name. A model of them dropped 17% of the packets of 15 real captures, so a SYN flood on one port diverted a whole /24.
The target: at most 8 rules, 95% of a flood on average and 80% of each, at most 1% of the victim's own traffic, and all that with f lying routers.

## The search

| option | finding |
|---|---|
| Rules of exact values only | Not built. A flood of random lengths or ports needs ranges, and so does sparing a game's port |
| Every box on a grid | Not built: over 10,000 boxes for each protocol, before any exact value |
| Source prefixes | Not built. One source enters by one router, so it never passes the test against liars. The captures' sources are also remapped into one /15, which would flatter the result |
| Branch and bound on the box with most of the flood, split at what must be spared | Chosen. The slowest of 1,080 runs took 30 ms, sampling included, and 52 on a busy machine |

A range may end only on a coarse grid, or beside a common calm value. Otherwise eight ranges of source ports slip between 15 calm SYNs, and drop most real clients while they match no sample.

A rule must spare the calm samples. It must also spare a short list of traffic that any host may have, unless there are enough calm samples and detection has named that vector. That condition saves a download which begins during the flood.
The miner tries the most cautious terms first, and takes bolder ones only for 3% more of the flood.

## Real captures

Nine captures of the StopDDoS collection (L. F. Haaijer, 2022). Rules are mined from every other packet and judged on the rest, beside five made-up victims (web, resolver, game, clients, VPN) and an idle one, on 4 and on 100 routers, 20 runs each.
The command is `cargo run -p floodwatch-mining --example captures`. I tuned on five captures, and did not open the other four until the design stood. Later changes came from the liar below, but the bound on harm was checked on all nine. **No real victim's calm traffic was available.**

| capture | held out | dropped, mean % | worst run | most harm in a run, % |
|---|---|---|---|---|
| SYN-ACK reflection | | 95.8 | 93.4 | 0.37 |
| DNS ANY | | 96.9 | 95.9 | 0.17 |
| BACnet and others | | 97.8 | 94.3 | 0.02 |
| large ICMP | | 97.3 | 92.4 | 0.16 |
| UDP of one length | | 100 | 100 | 0 |
| mixed SYN | yes | 93.0 | 62.0 (busy victims: 94.7) | 0.26 |
| Ubiquiti | yes | 100 | 100 | 0.01 |
| SNMP | yes | 93.5 | 92.9 | 0 |
| spoofed SYN | yes | 100 | 100 | 0.13 |

The mean is 97.1%, and 96.6% on those held out.

The one miss is the mixed SYN flood on an idle victim, at 66%. A third of it is SYNs with ordinary options, and nothing says that the victim wants none.

What tuning changed, each by itself:

| change | gain |
|---|---|
| An ordinary DNS answer has at least 57 bytes. Most of that capture is truncated answers of 48 | 36% to 96% on an idle victim |
| Ordinary ICMP is up to 128 bytes or exactly 576, and no longer everything up to 576 | 63% to 93% on an idle victim |
| A tunnel's answers are spread over its clients' ports | one rule instead of two, for the UDP flood |

How many samples it needs, over the busy victims:

| recent | calm | dropped, mean % | worst run | most harm in a run, % |
|---|---|---|---|---|
| 100 | 1,000 | 96.6 | 83.5 | 0.39 |
| 400 | 1,000 | 97.8 | 92.9 | 0.37 |
| 1,000 | 1,000 | 98.2 | 93.0 | 0.45 |
| 400 | 550 | 97.8 | 92.4 | 0.87 |
| 400 | 400 | 97.8 | 92.6 | **2.23** |
| 400 | 330 | 97.8 | 92.9 | 0.42 |
| 400 | 250 | 93.5 | **61.0** | 0.41 |
| 400 | 100 | 93.5 | **61.0** | 0.40 |

The table above is the second row. **The 1% is not kept with 400 calm samples**: 2 of the 45 pairs had a run above it. There the miner has just stopped sparing ordinary traffic, and the samples can still miss a small service.

The 2.23% had another cause. That service had been sampled, but all of its sights lay at the one router that was then overruled. Any of the four routers could have been that one, so the chance was far above that of no sight at all.
Overruling without sparing ordinary traffic now takes 300 more samples. With 400 and 450 calm samples the most harm in 900 runs fell to 1.24%, and the mean dropped stayed at 97.8%. With seven other counts from 250 to 1,000 it is at most 0.87%.
The 1.24% is a web server's SYNs to port 80, which are 1% of its packets. 400 samples miss so small a share once in 55 times. Asking for 500 everywhere would instead hold the mixed SYN flood to 61% on more victims.

## Liars

The searching liar sees the honest samples, and climbs on harm or on the share that gets through. It beat these designs of mine:

| design | the liar's result | cure |
|---|---|---|
| Overrule f routers, and allow 0.5% of the rest | 1.4% harm: it had the routers with most of the true sights overruled | Each overruled router uses up one sight of the allowance |
| Cut a range beside any value that three calm samples have | 1.1%: it placed cuts in the gaps between honest samples | Only values that recur without f routers, and one more while a veto is still honoured |
| Widen a rule only if no router's calm objects | 84% dropped: its objections left five rules too narrow | Widening overrules as many routers as the search did |
| Compare sets by the samples that they match | 89.9% dropped: eight fitted rules looked as good as five plain ones | Each rule is charged f + 1 samples |
| Judge the allowance by weight alone | 1.25%, then 1.07% harm | One sight fewer, and the samples are counted as well as weighed |
| Let any calm sample decide where a box is split | 83.6% dropped, and a false shortfall | Split at the weighted median |

The last deep search (`FIRST_SEED=100 SEEDS=3 LIES=300`) did at most 0.62% harm in 66 cases. **It still wins once against the test's bar of 90% dropped**: in the 54th case, four liars of 104 routers held scattered UDP to 89.6%. That test stops there.

Two more attacks were found by thought. A liar that echoes one honest router's own traffic would make it a flood, so each router's samples count only beyond three times its own calm.
And a liar can raise a wide rule's gain above a narrow one's, so rules are narrowed by what over f routers show, and not by gain.

One thing cannot be cured. An honest router that alone carries a service sends what a vetoing liar sends. If the flood looks just like that service, either the veto works or the service is dropped. It is dropped, and only if no rule can avoid it.

## Churn and `otherwise`

For their first 1.5 s, rules change for any gain of 0.5%. Then they change only for 4% and twice the noise of sampling. None changed in 96 further reads of 20 steady floods, one of them with a long tail of vectors.
A rule is never dropped for matching nothing, since a router that samples after it filters hides the flood.

`otherwise` judges the rules that routers have, not those that were mined. Like the sizes, it diverts by the plain sum, and blackholes only by what f routers cannot bring about.

## End to end

`tests/filtering` sends raw packets through a forwarding kernel, with pmacct, three servers, the controller, its speaker, BIRD and nftables. This is an unoptimized build on three busy cores.

A DNS flood was stopped 546 ms after its onset, and its change to SYNs in 605 ms. Nothing leaked afterwards.
With the nine captures one after another at 90,000 packets/s, the first rule came 264 ms after the alarm. They were stopped after 0.37 to 2.00 s (median 0.70), and then leaked 0 to 8.3% (mean 2.4).
All calm traffic passed throughout. Each is a single run.

ExaBGP silently sent only the first of two actions on one rule, which only a real BIRD showed. So a rule limits, redirects or marks, and never two of those.
