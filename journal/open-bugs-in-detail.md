# The open bugs of 0.8.0, case by case

[Known issues](../docs/known-issues.md) merges these by cause. Here each case has its own conditions and figures, for whoever sets out to fix it. A star (*) marks a bug whose test `cargo test --workspace known_bug` runs. What no design can cure is under [limits](../docs/limits.md). Below, f is the number of routers that may lie.

## Floods on victims

- A region once read unknown for 1.3 s just after a carpet had ended. Its trackers had no doubt, and the cause is not traced.
- A flood is confirmed only if it has the floor without its f loudest routers. Where one router is far larger than the rest, a small flood through ten routers can stay unconfirmed, as [11 of 10,008](what-a-campaign-lost.md) floods of 88,000 packets a second did in one campaign. A status lists only 16 unconfirmed floods of a region.
- Several such floods in one /16 were named together as a carpet on that /16, in one of two scenes of 400 floods on 60 very unequal routers. The cause is not traced.
- A cell with over about 100,000 busy hosts runs out of memory for them. A large flood can then take over 1 s to name, and the last of thousands over 16 s. With a million, its tracker was near its 1 GiB after 90 s, and still growing.
- A crowd that begins up to a second before or after a carpet in the same block can hide it, if that is of ACKs or of UDP to steady ports.
- Beside a flood of random ports or protocols, a liar can keep a flood with under 1% of its packets from getting a vector. A thin carpet must pass its floor without the hosts that have attacks of their own.
- A crowd that starts just as a flood of its kind of packet stops can hold the attack open for as long as it stays.*
- A DNS flood still ends if 16 times as many short answers join it while its ports or lengths become random, or if it has random ports and under 8 samples a second.*
- About 2% of the floods with 15 samples are not named, where the aim is 1%. Half of those are game-like UDP just above the ceiling.
- With no guards, [one run of the realistic mix](figures-of-0.8.md) caught 87% of its floods, where 0.7.0 caught 91 to 94% on other seeds. All misses were under 1 Gbit/s. A later run, with four regions and another seed, caught 93%, so it may be chance.
- Upgrading a zone's only collector from 0.6.0 after its servers can date the ends of that time late, by the new servers' start, and so join a victim's floods. 0.6.0 stores no last sight of an open flood.
- A carpet around a host whose usual traffic is over half of it is named in pieces, without that host's neighbours.* A piece still has no name after 19 s in one case of ten at twice its floor, and in four at 1.6 times.
- If a collector crashes within 7 s of its first start, a flood that has just begun is learned.* For a victim that was already busy, that is 15 s.
- A collector that starts in a modest flood with no baselines, and gets none from the servers, learns it if its twin follows that flood to its end.* If the twin then dies, the victim's next flood is lost.
- In a guard that spans cells, a flood of 4 s can read 13% low if a router hides it.*
- Each liar can delay a flood's name by as many samples as one of its own explains, which is 200 for bare ACKs.
- A part of a carpet that gets its own row in mid-flood can be named as its hosts, if its service has over a quarter of its packets. Those attacks can end over 17 s late.*
- A carpet that ends after some 75 samples is often lost.
- A carpet that hops between the /24s of a /16 is named only by those, and late, if it stays long enough on each to be named there. While it has no name, its region reads unknown. In a split cell, a thin one that hops among scattered /24s is hardly ever named.
- A carpet that walks through its addresses in about 4 s can be named as two halves, and has a gap in its name when one of them ends.* In a split cell, about one in eight thin carpets that walk has its stretches named inside it, and its peak can be half too high.
- In split cells and behind lone vantages, a carpet of 2 million packets a second on a /20 or /16 may still take up to 0.4 s to name, where 0.6.0 took under 0.3.
- If a carpet narrows to a flood that takes over 14 s to name, that flood is under no attack for the rest of that time.
- The thin end of a flooded range can take 16 s to name, or get no name. That was once 13% of a range, behind lone vantages.
- A loud carpet that walks through its addresses makes dozens of short attacks in its first round. Behind lone vantages, a part of a walk once had no name for 0.8 s.
- Behind lone vantages, a carpet that begins with a denser quarter may still be recorded as its halves.
- A report that is 0.9 s late can open an attack almost 3 s after its flood.*
- A new VPN with 88% of full packets is named as an attack in 2% of cases.* QUIC from port 80 of 16 caches or more is named too.*
- Until a collector has heard of a maintenance, as in a cut, a flood that only those routers show can be recorded, if a few usual samples of its host come through others.*
- A few peaks in some thousands are wrong by a factor of two.
- A collector's restart can change the date of a slowly growing carpet.* The same goes for ramps that look like a service, hit a busy host, or come through flow caches or very coarse sampling.
- Where liars tried to hold a flood open, its end was once dated 2 s late, in 250 floods of `unguarded`. Another of those ended early. Neither is traced.
- After a collector's restart, or a pause that is too long for its sockets, a carpet's hosts or /24s can be recorded beside it.
- A carpet can list the entrances of a flood on one of its hosts, if both begin together.
- A part of a thin carpet can be named a moment before the whole. A narrow one amid busy traffic can be named as its hosts, if each has its floor.
- A range across the edge of a /24 or /20 must pass the limit of the block around it, which is up to half as high again as its own. Near that it can take 20 s to name.
- A carpet on a /12 is named only in part if it has little over half of each /16's floor.* Below that it has no name.
- A new UDP service with over half of its ceiling is named as an attack if it touches a carpet of UDP across the edge of a /16.* So are two such services that touch there.
- UDP that needs the ceiling, and hops from host to host of a /16, has no name. It reads clear for most of its time if it stays only 20 ms on each, or has under about twice the block's ceiling.
- Behind flow caches, new UDP servers with three quarters of their ceiling can be named as attacks. The cause is not traced.
- About one carpet in 5,000 was named as its two halves. None of 21,600 has been since the test of repeats was mended, but the cause was never traced.
- An attack that a guard confirms can stay open 15 s too long if another cell sees a trickle of it.*

## Heavy load

- If a collector is so overloaded in its first start that it thins to one sample in 30, [busy hosts are named as attacks](an-overload-that-fed-itself.md) when the thinning ends.* That gave 17 false floods among 200 steady hosts, and none at one in 10.
- Of 50 collectors with one cell of 5,000 routers and a million samples a second, [two read unknown for most of their run](growth-with-collectors-and-zones.md), and named floods up to 3 s late. The cause is not traced.
- A change of routers, expected traffic or tokens pauses a collector's reading, for 30 to 280 ms at 8,000 routers in a campaign.
- In two of three campaigns on 2,000 hosts, `/v1/customers` gave a customer's 300 Gbit/s as 223 and 224, 11 s after its floods began.
- Every screen of the operators' page loads all open attacks and routes, which is 26 MB of JSON with 10,000 of each.
- `floodwatch changes` reads the whole ledger if that has fewer changes than its limit, which takes 6 s for a million attacks.
- A tracker with about a tenth of a core names only half of a campaign on 2,000 neighbouring hosts while it lasts. With a quarter, the last takes 10.6 s. Such a campaign's onset takes some 5 s of CPU, mostly in weighing blocks.
- After a cut heals in a campaign, a hub 160 ms from the zone needs [about 2 s to catch up](distant-readers-in-a-campaign.md), and that zone's new floods wait meanwhile. It took 3.3 s at 220 ms, after a cut of 32 s with 10,000 victims. On separate machines, distant readers waited up to 2.2 s as a campaign began and as a cut healed. In an earlier run they once waited 2.8 s in mid-cut, which is not explained.
- In a campaign's first 1.3 s, a large flood takes 210 to 460 ms to reach a reader in its own zone, on shared cores.
- Only 96 readers of each server or hub, and 32 more hubs and controllers, get a compressed stream.
- The collectors of 10,000 routers take 6.4 cores and 3.5 GB soon after a start with no baselines. That is over twice the memory of 0.6.0.
- While all owners of a relayed cell are too slow even to read its pages, a flood raises only an alarm on whole links. Its victim is recorded afterwards.
- A server grew by 0.8 KB for each of 135,000 short floods, and no run has reached a plateau. [No leak was found](one-state-and-its-snapshots.md#memory): it keeps about 200 bytes for an hour for each of up to 524,288 ended attacks, and has bounded caches.
- One router's junk once took a collector to 500 MB. That is not traced.
- With 100,000 victims at once, the last takes 10 to 11.4 s to name, and a large new flood up to 0.28 s. On a busy machine the last took 20 s, and a third of the attacks stayed open for over 25 s after their floods.
- An overloaded collector can need 15 s of calm to end an attack, so closer pulses become one.
- When one collector stalled while its twin restarted, 792 of 3,500 floods were once recorded twice. The cause is not known.
- At 6 million sFlow samples a second on six cores, floods take up to 0.26 s to name, and samples can be lost, as 0.93% were in one run. An innocent address was named there in [one run of one](what-the-speed-work-gained.md). [Its probable cause](an-overload-that-fed-itself.md) is fixed.
- When forty readers polled one server as 5,000 attacks began, 7 to 14 had the whole list within 35 s. In one run of 0.7.0, 28 had. On four cores of their own all forty had, so the machine was probably starved.
- In a campaign, a large new flood once took 0.24 s while a server was stalled. If the server that folds the campaign dies, its other victims can wait 1 s.
- Carpets on 500 /24s at once take 0.4 s to name. On a busy machine they took 0.8 s, and a collector lost 3% of their samples.
- When 10,000 victims begin within a second, a webhook gets their routes up to 670 ms after their verdicts, where 0.7.0 took 320, or 240 ms if it keeps its connections open. The largest of each verdict go first. A controller needs about 15 KB for each victim.
- A cell of over 1,000 routers with no baselines read unknown for 19 s, where 0.5.0 took 14. A fix has been measured only with 8 routers.

## Split cells and lone vantages

- A tracker of a cell with over 1,000 routers needs about a quarter of a core, and about twice that as its baselines come into use. With a third of a core or less it can stay behind. It then names a carpet seconds late, even after its end, and at times some of its /24s beside it.
- If all senders crash in an outage of the servers, a flood can lack up to 2 s after their return that are not listed as unwatched, as in 1 of 460 simulated scenes.
- On a server that is short of CPU, the replay of an outage takes 4 to 10 s or more, and longer after each restart that follows within about 10 s. Ends wait for it. A flood of the outage that entered through two cells has only one cell's size if their replays take over 10 s, or if they have different judges. Round such outages, a few floods in 100 have had a wrong peak, entrance or end, or were joined or parted, and a short one was lost. Until the replay, an attack that was open before the outage also shows the vector of a flood that its victim has now. That flood's size waits for the replay, and after 15 s goes into the earlier attack's peak for good.
- When all vantages crashed in an outage of all servers, four floods lacked the 6 s before that crash, and that time was not listed as unwatched. The cause is not traced, and 480 such scenes have not shown it again.
- A flood that begins while no owner hears it, and goes on afterwards, is recorded in two parts if its replay takes over 10 s. So is one that spans the upgrade from 0.7.0, since a cold owner can replay only after 16 s.
- With three faults at once, about 2 floods in 1,000 are recorded in two parts, joined to the next, or dated as ended early.*
- An attack that ends while some of its senders are away lacks their part of its size. So do the floods of an outage, if senders return seconds apart. Some then read a third of the truth.
- A carpet that widens in an outage can be dated as ended a second before the wider one begins.* The cause is in the tracker, so a whole cell may do the same.
- A liar that falls silent and returns can delay by up to 3 s the alarm of a flood that needs it as a witness.
- After an outage of its judges or of a sender, a carpet's /24s can be recorded beside it, and it can then be dated short.*
- The drill of 100,000 vantages fills 32 cores and fails. It breaks the deadline or the promise that readers are served, or does not finish. [Its last run](figures-of-0.8.md), on a busy host, had 38 false alarms and was 72% available, and 126 of 512 floods began while an alarm was still open.
- The drill of 4,000 sampling vantages, 20 ms from five servers that fail in turn, misses its deadline of 240 ms. Its median was 257 ms and its worst 869, where 0.7.0 had 169 and 268. The cause is not traced.
- A drill with 1,000 lying lone vantages and 20 ms between machines holds on 32 cores. On 8 cores of a busy machine, half of which its generator takes, its largest region seldom reads clear, where 0.6.0 passed on an idle one. The drills `split-drowning` and `split-starved` run 24 trackers, and fail on 12 and 14 cores of a busy machine, where regions read unknown as the baselines come into use. They have not been played on more. [Three causes](a-large-cell-overloaded-its-owner.md) are fixed.
- A growing crowd on one /24 can take over a core in each tracker that hears it. If the tracker falls behind, its region reads unknown while the crowd stays, and the reason says that routers are late. That left split cells 98.6% and 99.25% available in two runs of harmless traffic.
- A thin carpet can be named as its halves. A short, weak one can raise an alarm with no victim, so the drill `late-alarm` fails, as it did in 0.5.0.
- If all of a cell's traffic grows ninefold, its alarm can last 1 s too long.
- With the budget of 10,000 routers and 95% of reports lost, [a flood needs](repeats-under-heavy-loss.md) about 30 samples a second to be named within 10 s behind lone vantages, and about 100 in a busy split cell. A thin one then stays open for over 15 s after its end.
- A lone vantage with no `lone_vantage_at` needs its new file if all its servers are replaced at once.

## Floods on whole links

- Such a flood is recorded as two attacks in a row if it begins in an outage of all its judges, and outlasts that.* One that no judge hears of within 23 hours is lost.
- A campaign of small floods [explains](../docs/links.md#in-the-judge) a flood on whole links by its date, not its size. It hides a flood with no victim that joins it. It gets an attack with no victim itself if all its first victims give way to later ones, if the links pause in it, or if no judge hears them for nearly ten minutes.
- If all reports of such a flood are over a second late, a judge whose machine stood still can see it and yet not record it.*
- A hostile class on under a third of a cell's links is flagged half a second late if it goes to one protected block, and yet names no victim.*
- In a cell of under 20 routers, a link is no witness to a rise of under 20,000 packets a second, however many addresses that goes to.*
- A flood of the usual mix on a few links reads clear while other links have lost half as much traffic, even if that has left the cell.* Liars can make the fall of one large link count.*
- Such a flood also reads clear most of the time if it brings under about four times their normal to barely enough links for a doubt.
- A failover that triples a few links [reads unknown](../docs/links.md#a-rise-in-doubt) until it is learned, if the routers that lost the traffic fall silent, keep over half of theirs, or are f at most. 0.7.0 read clear. A harmless workload with ten such failovers in half an hour is 99.3% available, where the aim is 99.5.
- A large game or crowd on a few links keeps its region unknown for hours, or until `relearn`.
- A [rise in doubt](../docs/links.md#a-rise-in-doubt) is not listed if it passes in an outage of all its judges.
- In small cells, weak or coarsely sampled floods are sometimes late or missed: 23 trials of `floodwatch evaluate targets harsher --quick` miss their targets.
- If no judge has ever borne a sender's clock out, and that is stepped and its machine reboots, its floods on whole links are misdated, or recorded twice.

## Exports

- If exports are lost in bursts, a flood that begins in one is dated from its end. Behind flow caches, its peak can then be half of the truth, and its attack stay open while the bursts go on.
- If a fifth of the exports is lost in bursts, a flood just over the floor may stay unconfirmed, as 9 of 800 did.
- A copy of a datagram can count again if it comes over two minutes or 16,000 datagrams after the original. So can copies that are over 3 s late and begin in a pause of their router, until that pause ends.

## The record

- A collector that starts with an empty disk in an outage of the servers misses that outage's floods if it restarts, or if they are older than [the exports that it holds](../docs/collector.md#following-the-cluster). It also misses those on whole links, with no time listed as unwatched, if no server gives it baselines within 2 s.
- A collector or lone vantage whose clock is wrong misdates its floods if its machine reboots before any server has told it the time.* If its twin has recorded them, each becomes two attacks.
- If a kept flood's prefix changes before its delivery, a server that never had the earlier version can book the flood to the next customer. It can still drop the flood if a judge kept it, or after a recovery, or after many changes of a very large configuration.
- If one collector of a pair hears under half as much as its twin, and the twin fails just after a pulse, the next pulse can be named 15 s late. If the twin goes deaf just before that pulse, the gap can be recorded as flooded, as in 1 of 40,000 simulated histories with such pairs.
- A peak can be up to twice too high if a flood that has often changed falls just before another vector joins it, or if a collector that hears far less than its twin reports first after an outage. A peak was too high in 3 of 40,000 simulated histories with such pairs.
- If the only collector that hears a thin flood loses its disk or is cut off just after it, the end can be dated up to 15 s early. If it crashes, and reports only after the attack has ended, the flood's last 1 to 2 s can be lost, as in 2 of 20,000 simulated histories.
- If a collector gets some of a flood's routers only very thinly, and its twin loses over half of the others' exports, an attack that narrows to those routers may end early. This has not been seen.
- If a collector that was cut off or stalled reports an earlier onset, that makes a second attack, which ends where the first begins.* Its word of a later end makes one too.
- While an attack's collectors are cut off, it takes in a later flood that others follow on its victim. If the two come apart, it keeps that flood's peak, and its entrances if both have one vector.
- If a second flood reaches a victim just before the quorum returns, the first can be recorded as two attacks.
- If a flood ends just as all servers die, and the collectors then restart, it can be joined to a later flood on its victim. The two were once 20 s apart.
- In one of 37 runs with faults, a flood was split in two with a hole between, while most servers were down. The cause is not known.
- After one server restarted as floods ended, and all then stood still, an attack with no victim was recorded in the calm. One cause is fixed, but the case has not been repeated on real processes, with or without that fix.
- An alarm on whole links that comes a moment before its victim's name is [labelled with that attack](../docs/links.md#in-the-judge) in searches only. The stream and the controller's messages tell of two attacks.
- If a carpet begins together with a denser part, about one in 200 is recorded in pieces.*
- If one collector of a pair dies in a flood while the servers have no quorum, the region can read unknown for 5 s after that returns.*
- After an old backup is restored, a time that a collector did watch can be listed as unwatched.
- Beyond some 350 open floods, most show only the size that the ledger last recorded.
- Going back to 0.3.0 fails on a member whose folder was empty at the upgrade, until that is emptied again.*
- Five members that all start at once across a continent take about a second to be ready.*

## Mitigation and notifications

- A second controller that starts after a flood has left its first region gives that incident another name. If the first controller then dies, `ended` is sent under both names.*
- A withdrawn route is missing from its attack's record if over 2,000 later ones follow it while the hubs reach other zones but not its own, or if every server that has heard of it dies before recording it. While no server hears a controller, that keeps the last 100,000.
- In one run on an overloaded machine, a route was withdrawn too early. The cause is not known.
- Routes stay at a webhook or command that is removed from the rules while the controller's state folder is lost.* [Put the output back](../docs/controller.md#crashes-and-a-second-controller).
- A route reads `announced` once the router has been sent it, even if the router's import policy discards it.
- A merged rule reaches the routers before it is tried on calm traffic, so an address whose own service it matches loses that for a moment. The controller forgets such addresses when it restarts, and finds them again.
- Two controllers can exceed the budget of a shared receiver for up to 2 s, if they give the last places to different attacks.*
- One liar's calm can veto [a mined rule](../docs/filtering.md#lying-routers) that rests on 250 to 400 calm samples, or that comes close to one of the victim's services.
- A liar's calm can let about a tenth of a flood past the mined rules, and half in its first 1.5 s.
- A mined rule can drop all of a service that no calm sample shows, or that shares the flood's ports and lengths. That holds for a stream that begins during the flood too, unless it is QUIC.
- A mined rule can cover lengths that the few samples of a one-router service lack. Calls lost up to 6.5%. If routers hide what they drop, such a service is spared only if it has its own port.
- The rule for bare SYNs shuts out clients that send such SYNs to the flooded port, or that have under two calm samples. In one run of 14 it did so for no known reason.
- If a liar echoes new traffic from over four addresses at an honest router, that is mined as flood, unless rules must spare it anyway. A liar can also bring about `otherwise` with a transfer that is a third of the attack's traffic.
- A later UDP vector from up to four addresses, or from port 443, gets no mined rule, and no `otherwise` while it is under a third of the attack.
- A merged rule drops a bystander's service that enters by f routers or fewer, if `max_rules` has no room. Cutting the rule, which a liar can cause, uncovers flooded addresses until they have attacks of their own.
- With `adaptive`, a flood that ran unnoticed through over half of the ten minutes before its date, or on an idle victim, can have its fixed rule withheld. A shorter one can keep a mined rule away.
- After a controller's restart, a liar's false marks can get a rule withdrawn for a moment, if one honest router marks drops and the others hide them.
- A fixed rule that matches the victim's own traffic drops it until the attack's samples are read, which in a campaign may be never. Without `adaptive` it drops it throughout, even if a liar has made up the attack by echoing that traffic.
- A mined rule for a carpet can drop over 1% of a quiet host's traffic, while it keeps within 1% of the carpet's.
- The ordinary SYNs in a flood on a seldom sampled victim get no rule.*
- Behind flow caches, or routers that have never marked a drop, [rules are slow to fail](../docs/effect.md#when-rules-have-failed) or never do. A collector forgets at a restart which routers mark drops, so `otherwise` waits for their next mark unless its twin remembers.
- A route is not held for discards that f routers or fewer see.

## Zones

- An order that a program sends again under a key of its own overtakes later ones if no hub in reach has copied its first try. That takes two hubs that are cut off from different zones, and from each other. [An issued key](../docs/zones.md#orders-and-changes) avoids it.
- At a hub, an attack's order from before the last 4,000 has its zone's id. In `/v1/orders?all=true`, an order that such a one ended reads as ended by itself.
- Hubs slow down to some 30 orders a second once they hold thousands, and answered a quarter of a burst of 4,480 with 503 on three busy cores.
- A hub with an empty disk reads unknown for a zone until it has copied its whole history, at some 80,000 verdicts a second.*

## Configuration

- If a zone is out of reach during an `apply`, the others have the revision, and it lacks that until `apply` is run again.

## Unconfirmed floods and `explain`

- A status's list of 16 unconfirmed floods is shared among routers within each judge, but merged across judges by size. In a region whose cells have different judges, a liar can push another cell's flood off that list, and so hide it from a policy with `unconfirmed = true`. The wall, the command and notifications are not affected. This was read in the code, and not run.
- The end of an unconfirmed campaign is told no sooner than ten minutes after its last new flood. A controller's restart renews each router's allowance of messages.
- The controller's `alertmanager` output does not tell of unconfirmed floods. Only `[notify]` tables do.
- `explain` has no baseline or table for a past attack, since the ledger keeps none. It shows a carpet only once that stands out from its block, and does not say how much of the ceiling of expected traffic is used.
- A tracker stands still while it explains, at worst for 42 ms in the rig. Questions get about a tenth of its time.

## Dismissals and expected traffic

- A dismissed attack that stays open, because its traffic was not expected, is released for an hour. A flood that joins it meanwhile is recorded and lifts the mark, but is not mitigated. Take the offered row, or run `confirm`. With the row, a flood that joins in the 3 s or so before the attack ends waits two minutes for its route.
- The dismissal of an attack that has ended cannot be taken back.
- Expected traffic counts for no flood on whole links at any rate, so above its ceiling only the search for victims finds it. A lone vantage that captures from an interface still counts it on its link.
- A row for a protocol's number excuses every protocol but TCP, UDP, ICMP and GRE.
- Profiles and mined rules do not leave expected traffic out, so another UDP flood on that host may list its samples. This was read in the code, and not run.
- `export` has no rows of expected traffic, so a recovery from a folder alone loses them. Backups have them.

## Customers' tokens and reports

- On loopback, an unknown or revoked token counts as no token, and so may read everything. That includes a customer's.
- An attack belongs to the customer whose row holds the whole victim. A customer whose prefix lies inside a wider carpet does not see that carpet, and no customer sees unconfirmed floods. A report does not list times that nobody watched.
- When a prefix changes hands during an attack, the former customer still sees that attack's sizes and routes, but no packets. The new one does not see it.
- While a hub cannot reach a zone, a report lacks that zone's attacks, although the hub has a copy. It says `incomplete`, and the command exits 2.
- What was dropped is known only while profiles are kept, and on a server that is no member only for the newest 32 attacks.
- A report reads all withdrawn routes back to its oldest attack in one query, at about 0.1 s for a million. The store gives up after 2 s, so an estimated 20 million routes in the period would give 503.

## Customers' traffic

- One router with a flow cache delays all of its zone's steps of traffic, and `top`, by its active timeout.
- No traffic is recorded while over a tenth of the roster has no running collector or lone vantage. In a roster of under ten, one lying lone vantage can also make steps unknown.
- At a hub, the total of all customers counts a packet twice if its guard is in another zone. A single customer's figure does not.
- A customer with both guarded and unguarded prefixes reads low if its guarded traffic enters at the guard itself, since only the larger of the two sums counts.
- A collector whose routers have different twins loses its open steps when those twins change.
- A member with a new disk takes 15 to 30 minutes to copy a full record of 20,000 customers, extrapolated from 33 MB in 38 s. Nothing shows that progress, so wait that long between replacing members' disks.
- Counting costs a collector [9 to 24 ns a sample](customers-traffic.md), and 57 to 76 ns with a million prefixes, where the aim was a few.
- `calm_as_of_ms` is null for about one cache timeout after each verdict.
