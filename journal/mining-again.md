# Mined rules, brought back

[The first miner](mining-rules.md) was removed for 0.7. This is what changed when it returned, and why. Unless a row says otherwise, figures are single runs of an outside loop on a busy machine: 12 sFlow routers that obey a real BIRD's rules and mark their drops, three servers, two collectors, and f = 1. The victims' calm traffic is a model.

## Getting the samples

Profiles hold only packets of an attack's vectors. The miner needs all of the victim's traffic, now and before, so senders answer two more questions.

| choice | the other way | why |
|---|---|---|
| The controller asks, and nothing is pushed | The old collectors reported every 50 ms | A first mined rule followed the fixed one by 15 to 60 ms, against 150 to 350 ms from the onset before |
| Each router has its own window | One window for the victim | A loud liar would shorten a thin flood's window to nothing |
| Dropped packets get a quarter of an answer | One sample of all | What still passes is what must be mined, and a stopped flood costs a few datagrams |
| The sender freezes the calm at the first watch | Search the past at each read | The past is gone after 11 minutes, and an operator's `filter` often comes later |
| Earlier attacks are left out of the calm, by their watches | Leave out seconds with a high rate | Pulses that last over half the time defeat a median, and thin victims have no rate in a second |
| Liars are counted in each cell and guard | One f, the sum over the cells | By reading: five calm cells would add five liars, and so hide a flood that enters by two routers of a sixth |

## What the loop found

| finding | cause | cure | after |
|---|---|---|---|
| UDP of 540 to 750 bytes on a host with calls from four ports: 1.27% of its traffic dropped | Each service had some 12 of 550 samples. The search tried thousands of boxes, and found six that lay between those samples | A step of caution that spares each service's whole outline, before the step that goes by samples alone | 0.00%, with four rules that leave out those ports |
| UDP of 1,428 bytes on a seldom sampled host got `udp from port 4501-5059`, with no length | Each rule was widened until it matched 1% of ordinary UDP, and five such rules add up | The 1% is for the set, and widening may use a tenth of it | Every rule keeps a length |
| A SYN campaign on 1,100 hosts: 5% dropped. A UDP one on 600: 36% | Reads are bounded, so a victim waited minutes for its turn | Victims borrow the rules that two floods of their campaign show. SYN floods start with a rule that needs no read | 100% and 98.4% |
| A large SYN flood amid that campaign got its first rule in 290 ms | Not traced. Reads are slower when collectors watch 2,000 attacks | The same first rule | 74 ms |
| The demo's UDP flood on port 80 got five slivers, such as `of 634 bytes` | Any port counted as a possible service, so a rule could match 1% of the lengths | Ports 0 and 80 have no UDP service | One rule, in the miner's test |

Borrowing works only if two floods give the same rule. So a range of source ports is now widened to the next server's port, as lengths already were to the grid.

Not cured: a rule for a /24 of web servers dropped 4.5% of the traffic of one quiet host with calls, and 0.12% of the prefix's. That host had about 6 of the 840 calm samples. Sampling each host alike would not help among 256 busy ones. Sampling each kind of packet alike might, and was not tried.

## Wrong guesses

- **That a fixed rule for SYNs was needless,** since mining had one 25 ms after the verdict. That held only outside campaigns. It is not among the fixed rules, though: embedded stacks do send SYNs of 44 bytes, so it counts as mined, and the victim's calm can take it away.
- **That a shortfall could be judged on the samples that have risen.** With a hidden flood, the few that rise by chance were all that was left, and all passed. It is again the present less the calm.
- **That a standing rule should go at the same 0.5% at which it is admitted.** It then changed by chance. It goes at 1%, and only for three samples: a thin flood is dated late, so its first samples can lie in its own calm.

## Stepping down

The old miner never withdrew a rule, since a router that samples after it filters hides the flood. Marks of drops tell the two apart.

| test for "the vector has stopped" | verdict |
|---|---|
| It matches under some share of the traffic | A liar inflates the traffic |
| All but f of its entrances have marked drops | With f honest entrances that hide it, the liars' marks suffice |
| All of its entrances have marked drops | One router that takes no Flowspec keeps every rule |
| No router shows it, and more than f of those that marked it are still heard | Chosen. A liar can only keep a rule, and dead collectors take none away |

With routers that hid what they dropped, all four rules of a flood with three vectors stayed until its end. With marks, each went `hold_s` and under a second after its vector.

## Overruling a liar's calm

A rule that rests on the calm alone overruled one router only with 600 honest samples, and the loop's victims have 400 to 850. It now takes 300 outside the two largest routers. With 400 calm samples, the most harm in 900 runs on the nine captures was 0.42%, against 1.24% before. That gain is of all the changes together. The deep search then beat that looser bound once, with 1.11% harm: on 100 routers, those that had sampled the SYNs from half of the clients' ports were overruled. So a rule that overrules routers must now spare every service whole. Between about 250 and 400 samples a liar can still veto such a rule.

## Unusual victims

A second loop, with victims that the first did not model, lost whole services. The results below this section are from before these cures, and the nine captures were not run again: expect less of their ACKs and SYN-ACKs to be matched.

| lost | cause | cure |
|---|---|---|
| 98% of an upload host's DNS answers, and half of its new connections | Each was 0.2% of its packets, so the calm "showed" that it had none. The promise is for each service, and the allowance was for all packets | Handshakes, established TCP and DNS answers are always spared |
| All clients that open with 44 bytes | They were 0.7% of the calm | SYNs are held against the calm SYNs, at ports that have connections. Counting all ports would let scans take the rule away |
| Calls that entered by one router | That router was overruled for 2% more of the flood | None is overruled once 90% is surely matched |
| Two feeds by one router | A rule could end beside only one port that f routers show | Four, if the rule spares ordinary traffic anyway |
| NFS fragments, and an SNMP poller that a liar echoed | Fixed rules were never held against the calm | They are withheld. One router's calm suffices until the flood has needed the rule. That is remembered, or a liar could take away a rule that hides its flood |

The third and fourth cures passed their unit tests and changed nothing in the loop, where the first read's rule dropped both services to the end. The likely cause is that read's few samples, so a rule that overrules a router is now replaced once later samples show a way around.

In one more run the feeds were then dropped for only 0.4 s, but the calls were still lost, which was not traced. The clients with 44 bytes were spared in one run of two: that scene has SYNs to their port and no connections, so they count as scans.

Not cured either: a new stream that a liar echoes has no calm to speak for it, and is shown by f + 1 routers, like a flood.

## Cost

One budget covers all reads: a quarter of a core by the thread's own clock, with each read charged 8 ms at least, which also bounds the collectors' answers. The old schedule could take two cores. In the campaign of 2,000 victims, the whole controller used 8.3 s of CPU in 85 s.

A packet counts as its length and 200 bytes. By packets alone, large packets that are 2% of a SYN flood, and a third of its bits, were not worth a bolder rule.

## Confirmations

A confirmation holds exact routes, and mined rules change by themselves. Approving each would leave a change of vector unfiltered until a person looks. Approving by the policy's digest is what [was just removed](what-a-confirmation-approves.md). So there is one more typed proposal, `discard adaptive`, with its prefix and rate.

## Results

Each run had four cores of its own. The machine's load was about 60 in the first runs, and over 100 in the later ones, where the routers themselves stalled for up to 141 ms.

| workload | runs | first rule, ms | bits dropped | most calm lost |
|---|---|---|---|---|
| Five kinds of flood at once | 1 at the lower load | 71 to 134 | 99.9 to 100% | 0.00% |
| | 3 fresh seeds | 79 to 236 | 99.9 to 100% | 0.00% |
| Two changes of vector, and a router that takes no rules | 1 at the lower load | 74, then 98 and 89 | 100% | 0.00% |
| | 3 fresh seeds | 91, 97 and **302**, then 99 to 209 | 100% | 0.00% |
| The five kinds, and a liar that fakes each flood in its calm and then floods with the victims' own traffic | 2 | 71 to 114 | 99.9 to 100% | 0.00% |
| The changes of vector, while servers, collectors and the controller are killed and its folder is emptied | 2 | 75 and 76 | 100%, with no lapse | 0.00% |
| Twelve other pairs of flood and service | 1 | 74 to 107 | 99.9 to 100% | 0.42% |
| The nine real captures, each through four routers | 1 at the lower load | 69 to 104 | 98.7% on average | 0.20% |
| | 1 | 125 to **296** | 98.3% on average | 0.21% |

The 302 ms was a fixed rule, which waits for no read. The worst capture is the SYN-ACK reflection, at 91.0 and 87.2%.

Offline, the captures are 96.9% matched by packets, and 97.6% beside a busy victim. The most harm in 900 runs with 840 calm samples was 0.57%. The searching liar, with 150 lies in each case, did at most 0.91% harm in 48 cases, and held none of 44 floods under 92.3%. Those two figures are from after the last change to overruling, and all others from before it.
