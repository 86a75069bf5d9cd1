# Controllers that know less than their twins

## The problem

An independent tester found a dozen faults in layouts with two controllers. Most had one cause. A controller took what it could see for all that there is, and then acted on something that it shared with another: a receiver's table, or a pager's incident. A zone's controller read "not in my list" as "over". One that was cut off read "no order has come" as "nobody has released it".

## The rule

A controller now reports the regions that it follows, so each knows whether a twin sees more than it does.

- It ends no incident that such a twin has open beyond its own regions.
- It withdraws no route that such a twin wants at the same receiver.
- It repeats no blackhole while it cannot hear orders, and beside a twin no rule.
- It carries out a release for a twin that is down, if that twin saw no more.
- It ends each incident that it has opened itself, unless a twin lists it.

Two zones' controllers report to different servers. So the hubs pass on the reports of controllers that share a webhook or command, and the sum of each victim that is flooded in several zones.

## Options for a shared route

| option | why not |
|---|---|
| Forbid the layout | It is the one that `zones.md` sets up, and no controller could tell that it was in it |
| Name the controller in each event, for the receiver to count | Every receiver written for 0.8.0 would stay wrong |
| The other controller announces again when it sees the withdrawal | A gap of a second or two in a running flood |
| Forget the route, and leave its withdrawal to the twin | The first design. If two holds end within one report, each leaves it to the other, and the route stays for ever |
| **Keep it as `withdrawing` while the twin wants it** | Chosen. A waiting controller no longer wants it, so no two wait for each other |

A twin that is not heard is not waited for. Its last list may be long out of date, and a blackhole must not stay on that.

Diversions, which drop nothing, go on being repeated in a cut. If the whole cluster is down, both twins are cut off, and a receiver that restarts would get no diversion back from either.

## Options for the sum

A zone's controller could have read the hubs too, but it would need their addresses and a second token, and zones are meant to work without them. So the hubs put the sum into each zone's `/v1/growth`, which controllers and notifiers already follow. Peaks only rise, so nothing expires, and both hubs may say it. Blackholes go by one region's trimmed size, as before.

## Cost

- Each hub reads every zone's list of controllers once a second. While two zones have open attacks it also adds them up twice a second, for at most a tenth of its time.
- A controller reads the whole list of a twin that sees more once a second, while it has routes at a receiver that they share. A hub passes on no list of over 8 MB, which is some 15,000 routes.
- A hub is now trusted for a reported size, as any one router is, and can put off a withdrawal at a shared receiver.
- If the hubs' controller dies for good, a zone's controller leaves its campaigns, and its incidents in other zones, open.
- In a cut between a zone and the hubs, a withdrawal still takes a shared route until the other controller's next reminder.
