# The same samples give the same onset

## The problem

The gate asks that an outage, a restart or a move shift no flooded interval by over a second. The onsets of slow ramps differed by 3 to 8 s, some of them with no fault nearby. We suspected the thinning, whose dice have a secret seed. That was wrong: a host's SYNs are not thinned at all.

A ramp has no edge. It is named when a noisy rate first passes a threshold, so a change of 1% in either can move that moment to the next lucky second. Four things of a tracker's own went into it.

| cause | change |
|---|---|
| The search for the onset ran to the start of the log, which is 10 to 19 s long, by when its key last learned. | It looks back one longest window. |
| The long windows were weighed every 0.4 to 3 s, at a phase of the tracker's own. | A weighing that falls short says by how many samples. The key is weighed again after half of those. |
| The rate was taken above the baseline, which is the ramp's own past, as far as this tracker heard it. | Traffic that has not tripled within its window counts whole against the floor. |
| A ramp also had to be three times that baseline, which could grow by a whole floor. | For ICMP and the shapes that no service has, it may grow by a quarter. The floor then decides alone. |

We played ramps that double every 14 to 90 s to five clusters, with and without kills, wipes and pauses.

| | ramps whose dates differ by over 1 s |
|---|---|
| before | 6 of 16 |
| with the first three changes, which were made together | 4 of 16 |
| with the fourth, but not for ICMP | 2 of 20, both of ICMP. Others agreed to 0.1 s |

The last row has smaller packets, so more of its ramps cross the floor slowly. A SYN ramp is now named at about 25,000 packets a second, where it took up to 80,000. The price is that unexplained SYNs are named if they slowly triple their settled level and pass the floor.

A ramp of a shape that services have must still triple its own mean. Its date depends on what each tracker has heard.

## Options that we did not build

- **Learn at the same moments in both twins.** A restarted twin has heard less in any case.
- **Date a ramp by a CUSUM against the floor.** The log is too short for that, so it needs state for each router, which a restart loses.
- **Thin by a hash of the sample.** Identical packets would then all be kept or all be dropped.

## What else it gained

A carpet that lacks only samples is now weighed at each eighth more, and not at each half. Over 18 carpets the mean time to a name fell from 237 to 207 ms. The old detector took 193 in the same rig. Such a carpet also holds `clear` back.

Forty-one /24s that are each under their floor took 4.5 s to be covered, under five names. A young flood's rate was allowed to read half its truth for 4 s, though routers hold samples for one. That allowance now shrinks with age. By itself this changed little: a lucky /18 passed the test of parts first, and left a remainder too thin to name. So a prefix that will be a carpet once its rate is known now holds its parts back. The /16 has its one name after 1.1 to 1.5 s.

## What the fresh stories found

| failure | cause | change |
|---|---|---|
| A cached flood was named a sweep after its proof. | IPFIX clocks have whole seconds, so two caches dated the same traffic 0.4 s apart. | The windows of a router with many samples end at its own last one. Ending all at the latest router's sample did not help, since it diluted the rate. |
| A twin that woke from a pause recorded a carpet again, with no length. | A carpet's tracks wait a second in a surge, and a backlog is one. Its run seemed up to date meanwhile. | It reports its lag while it waits. |
| A host that outlasted a carpet in a backlog prolonged it, and gave it a vector. | A carpet that is loud all over beat its pieces in the tree, and the host with them. | Loud hosts are taken out first, and a backlog is reviewed before it is counted. |
| A tunnel that had just returned was named. | A late path recovered. Its last datagrams were made up for as lost, and then counted too. | Those are dropped, up to 32. Beyond that they pass for another sender, which is still a bug. |

After those changes, two hours of fresh stories moved the intervals of two addresses in 459, both under slow ramps. One onset differed by 1.5 s, which is not traced. The other ramp was named at four samples a second, ended, and began again. All 490 cached floods were named within 200 ms of their proof.

On ten fresh seeds of an outside generator's population, the tracker caught 95.6% and the old detector 93.9%. Of the 787 floods with 15 samples it caught 770. Eleven of the 17 misses have a service's shape and were near or under its ceiling.

There was one false attack in 11.7 region-days of `calm-trusting`: a VPN surged, and 61 of its 62 samples had one size. The tracker named it before these changes too, and the old detector did not. We did not move a threshold for one case.

## Carpets of acknowledgements

Blocks thin TCP sixteenfold, so a carpet of bare ACKs needed 300,000 packets a second to give its 192 samples. Thinning all blocks less would nearly double their work in calm (estimated). Instead, a block whose rise is mostly unexplained logs what a host would, for 4 s at a time. It does so for every class, since coarse requests beside fine ACKs would explain too little by chance. A carpet of 100,000 is now named at 1 in 1,024.

## Records that cannot be read

A record with no template may be all of one flood, yet it only lowered its router's coverage by its share. So an attack ended at once. A witness is now silent during such a fault, unless it has shown the flood since that began.

0.5.0 saved that knowledge in the collector's state. We put it in the run, so it reaches whoever adopts the flood. That cured a case which we had listed as a limit: a template that never comes, and a collector that loses its disk.
