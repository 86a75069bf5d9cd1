# Doubt diverts

Four rounds of fixes to the miner each moved one line. Where a router's calm forbids a rule, heeding it lets a liar veto the rule, and overruling it drops a service that enters by that router. This entry shows that no line is right, and chooses a side for each policy.

## The two scenes

Take a cell of four routers, A to D, with f = 1, and a host H. From time T on, all four forward a flood to H. Its packets are drawn from some distribution P, such as answers of 468 bytes from port 123.

| | before T | after T |
|---|---|---|
| **Service** | A is honest. It forwards a service to H whose packets are also drawn from P, and exports samples of them. | The service goes on. |
| **Veto** | A forwards no such packet. It lies: it draws packets from P at that service's rate, and exports them as samples, with counters to match. | It goes on doing so. |

B, C and D export the same in both scenes, since they carry none of the service. A exports the same too, since the liar runs the honest exporter on traffic that it makes up. Nothing signs a sample but the router. So every collector gets the same datagrams at the same times, and the controller must do the same in both.

Both scenes are within the promises: the first has no liar, and the second has f. With f routers in A's place, and any larger cell, nothing changes.

Any set of Flowspec rules matches the same share of the flood as of the service, since both are drawn from P, and a rule applies at every router. So:

- If the controller announces rules that stop 90% of the flood, it drops 90% of a real service in the first scene.
- If it does not, one liar has kept the rules away in the second.

No policy can promise both "no rule drops a service" and "no liar causes `otherwise`".

### How it might be refuted

| way out | why it fails |
|---|---|
| The service and the flood differ in some field. | Then the miner cuts the rule, and there is no doubt. The liar chooses P after seeing the flood, or floods H itself. |
| Another router sees the service again, such as H's guard. | Then more than f routers show it, and it is spared already. The scenes need H to have no guard that could tell, or the liar to be among its f. |
| The liar must have lied before T. | It must, since collectors date samples by their arrival. A liar that is the attacker knows T. One that is not can claim the dozen usual reflectors' packets for every host that it cares about. |
| Announce the rule at B, C and D only. | That spares the service and stops three quarters of the flood. But a route reflector gives a rule to all routers, and an output is not tied to the roster's routers. The flood through A would still need `otherwise`, so the liar still causes that. |
| Announce the rule, and see whether H complains or A marks drops. | That drops the service first, and A's marks are A's word. |
| Spare the service's sources. | The liar claims as many sources as the flood has. |
| Remember which routers have lied. | No datagram shows that this one has. |

### A second attempt

A model that wrote none of this failed to refute the two scenes, by reading. A rate limit drops the same share of both. H's answers to the service may leave by A alone. Matching on H's past clients fails, since the liar makes those up too.

The proof is narrower than the choice below. It needs a service that equals the flood in every field, its sources included. A real service often has a few sources that the flood lacks, and a rule that spared those would be right in both scenes. The five further doubts are only stated as pairs, and none is a row of the limits.

## The choice

Dropping a service is worse than diverting a host that really is flooded, which drops nothing. So a policy with `otherwise = "divert"` overrules nobody, and a liar can bring that diversion about. It cannot divert a host that has no attack, since the attack is still confirmed without the f loudest routers.

For any other policy a veto would mean a blackhole, or no protection at all, for any victim that one router chooses. Those keep the overruling. So does a policy that says `divert` where no output takes diversions, and an attack whose diversion [finds no place](bugs/doubt-left-a-victim-with-nothing.md).

Five more doubts have the same form, and follow the same flag:

| one scene | the other, with the same samples |
|---|---|
| A service began five minutes before the flood. | The flood ramped up under the floor. |
| A poller's answers enter by a router that exports no ports. | Ordinary UDP of those lengths does. |
| A cached connection had a SYN of 44 bytes, and then 1,016. | It had one of 60, and then 1,000. |
| A flood enters by two routers. | A service begins at one, and a liar echoes it. |
| A second vector comes from one address. | A download does. |

## Merged rules

The first plan was that any router's sight keeps an address out of a merged rule. One liar could then split every merged rule, and a campaign's diversions would overflow `max_routes`: no protection. And one stray sample would cost up to 15 rules. So an address needs 10 samples, and gives its places back once a victim has neither a rule nor a route.

## Found on the way

The property test left one victim with nothing. Its routers hid what they dropped, its calm took its borrowed rule away in the last read of its visit, and its campaign still vouched for it. A campaign now vouches only for a victim that has a rule.

A service with no common port, such as calls, had no outline, and six rules slipped between its 30 samples. Where doubt diverts, all such packets of one protocol are one service.

## Not taken

- **The rule for bare SYNs waits for the first read.** That would save its few clients 15 to 60 ms of lost SYNs, which TCP repeats. In a campaign, most victims' first read takes minutes. It goes out at once and is tried, like a fixed rule.
- **A merged rule waits for its trial.** It is made because the budget is full, so its victims would have nothing meanwhile, and for ever while a cell is down.

## What stays out of reach

The samples at hand do not show these, under any policy: a service that no router has sampled, a quiet host's share inside a carpet's calm, and a flood that has run under the floor for most of the calm. A liar's false marks can still have a rule withdrawn for a moment after a controller's restart.

## Cost

Under a policy that may divert, some floods that were filtered are now diverted, 3 s after their rule has gone: slow ramps, reflections on hosts with UDP through routers that export no ports, SYN floods behind caches that never show a lone SYN, and floods through 2f routers or fewer that need a bold rule. A download of a tenth of the attack causes a diversion beside the rules. With none of these doubts, the miner's nine floods on its five victims are filtered as before.
