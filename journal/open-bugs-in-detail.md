# The open bugs, case by case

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
- UDP that needs the ceiling, and hops among a block's hosts four at a time, reads clear for 2.5 s if each has under twice its ceiling.
- Behind flow caches, new UDP servers with three quarters of their ceiling can be named as attacks. The cause is not traced.
- About one carpet in 5,000 was named as its two halves. None of 21,600 has been since the test of repeats was mended, but the cause was never traced.
- An attack that a guard confirms can stay open 15 s too long if another cell sees a trickle of it.*
- When a guard that spans cells gains a router of a third, a steady service above the floor becomes a lasting attack.
- So does a learned service when its guard first comes to span cells.
- If one collector of a pair misses a new prefix, that prefix's service can become a lasting attack.
- A collector or server that was down while a floor was raised names traffic under the old floor when it returns, unless [a current owner](a-stale-owner-yields.md) watched that time. In a cell with a silent router that is not in maintenance, no owner is current.
- A region reads unknown while an owner with old rows follows traffic that a current one does not see: for about 3 s after a cut, or 15 s if that is just under its new limit. Such an owner holds an open attack open until it takes the row that would end it.
- A cell's only collector goes on excusing traffic whose row has been removed, until it hears of that. Its region reads clear meanwhile.
- While a long prefix list is on its way to a sender, a flood on one of its new prefixes reads clear. That time is listed as unwatched.
- A collector that never gets one line card's exports passes for current, so it could overrule a twin that has just restarted and sees a flood there. This was argued, and not run.
- Behind flow caches, traffic is judged by the floor and ceiling of the time of its export. A flood is lost if its prefix has been removed or made exempt by then.
- A server that has [missed a change of a prefix](bugs/a-returning-server-booked-floods-to-the-former-customer.md) books an earlier cached flood to the next customer, or raises an attack for time that was exempt.*
- If an exemption is lifted in mid-flood behind flow caches, [the attack comes after 32 to 37 s](bugs/a-lifted-exemption-waited-a-timeout.md).* The first later flows come after 16 s, and 0.8.0 took 2. The cause is only partly traced.
- With other random draws in the tests, tolerated liars hid 2 of 8 short carpets, and had a host named beside its carpet. The cause is not traced.
- Those draws also gave two false attacks: SYN-ACKs on a harmless proxy, and GRE among liars' decoys. A steady QUIC proxy was named in another backbone.
- Behind flow caches, all of 40 new UDP servers at 87% of their ceiling were named as attacks.
- A peak was once three times the truth, and four in whole cells were under half of it. Neither is traced.
- At 1 in 16,384, 40 harmless new servers keep a region unknown for 14 s.
- A carpet over several listed prefixes is missed if each is under its floor, although the samples suffice.
- Under loss, a well-sampled flood under twice its ceiling or six times its baseline can still be learned, and so can one whose loss sFlow's weights make up for. A small new service is not learned while it has too few samples to be tested. A collector with no baselines joins a false attack of its only warm twin.

## Heavy load

- Of 50 collectors with one cell of 5,000 routers and a million samples a second, [two read unknown for most of their run](growth-with-collectors-and-zones.md), and named floods up to 3 s late. The cause is not traced, but such a cell [outgrows its tracker's room](a-calm-samples-cache-lines.md).
- A change of routers, expected traffic or tokens [pauses a collector's reading](bugs/a-revision-paused-reading.md) for 23 ms at 8,000 routers. It has not been timed in a campaign.
- In two of three campaigns on 2,000 hosts, `/v1/customers` gave a customer's 300 Gbit/s as 223 and 224, 11 s after its floods began.
- Every screen of the operators' page loads all open attacks and routes, which is 11.7 MB of JSON with 10,000 of each, or 1.7 MB on the wire.
- `floodwatch changes` reads the whole ledger if that has fewer changes than its limit, which takes 6 s for a million attacks.
- A tracker with about a tenth of a core names only half of a campaign on 2,000 neighbouring hosts while it lasts. With a quarter, the last takes 10.6 s. Such a campaign's onset takes some 5 s of CPU, mostly in weighing blocks.
- After a cut heals in a campaign, a hub 160 ms from the zone needs [about 2 s to catch up](distant-readers-in-a-campaign.md), and that zone's new floods wait meanwhile. It took 3.3 s at 220 ms, after a cut of 32 s with 10,000 victims. On separate machines, distant readers waited up to 1.2 s as a campaign began and as a cut healed. In an earlier run they once waited 2.8 s in mid-cut, which is not explained.
- In a campaign's first 1.3 s, a large flood takes 210 to 460 ms to reach a reader in its own zone, on shared cores.
- Only 96 readers of each server or hub, and 32 more hubs and controllers, get a compressed stream.
- The collectors of 10,000 routers take 6.4 cores and 3.5 GB soon after a start with no baselines. That is over twice the memory of 0.6.0.
- While all owners of a relayed cell are too slow even to read its pages, a flood raises only an alarm on whole links. Its victim is recorded afterwards.
- A server grew by 0.8 KB for each of 135,000 short floods, and no run has reached a plateau. [No leak was found](one-state-and-its-snapshots.md#memory): it keeps about 200 bytes for an hour for each of up to 524,288 ended attacks, and has bounded caches.
- One router's junk once took a collector to 500 MB. That is not traced.
- With 100,000 victims at once, [the last took 20 s to name](figures-of-0.9.md), and a large new flood up to 0.26 s. The collector lost 1.6% of its datagrams, where 0.8.0 lost 0.18%. On a busy machine the last took 20 s, and a third of the attacks stayed open for over 25 s after their floods.
- In [a shortened storm](no-shard-waits.md) with two cores for each server, the last of 100,000 victims took 14 to 17.5 s, since some thousands were named only when it had stopped. The cause is not traced. While the host withheld CPU, the last took 30 s and the collector lost 4.9% of its datagrams.
- A collector that was starved of CPU lost 6% of its datagrams, and never recorded 31,073 of 100,000 victims.
- A collector's turn that files its reports for over 0.5 s counts as a stall, whose backlog can cause the next.
- An overloaded collector can need 15 s of calm to end an attack, so closer pulses become one.
- When one collector stalled while its twin restarted, 792 of 3,500 floods were once recorded twice. The cause is not known.
- At 6 million sFlow samples a second on six cores, floods take up to 0.26 s to name, and samples can be lost, as 0.93% were in one run. An innocent address was named there in [one run of one](what-the-speed-work-gained.md). [Its probable cause](an-overload-that-fed-itself.md) is fixed.
- When forty pages load 10,000 attacks and routes at once, [the slowest waits](one-answer-for-a-crowd.md) up to 1.1 s at a server and 1.4 s at a hub, where the aim is 1 s. That has not been run at a campaign's onset.
- When a path begins to lose 10% of its packets, [a verdict can take 366 ms](what-a-stream-costs.md) in the first 2 s, where 0.8.0 took 190. A starved host's needless TCP retransmissions probably count as loss too, and turn on copies.
- With one of three members dead, [one commit stood still for 200 ms](an-alarm-amid-a-campaign.md#what-failed-and-wrong-guesses). That is not traced.
- In a campaign, a large new flood once took 0.24 s while a server was stalled. If the server that folds the campaign dies, its other victims can wait 1 s.
- Of carpets on 500 /24s at once, the last takes [0.6 to 0.7 s](no-shard-waits.md) to name, against 0.52 to 0.56 before a tracker's shards ran apart. On a busy machine 0.8.0 took 0.8 s, and a collector lost 3% of their samples.
- When 10,000 victims begin within a second, [a webhook gets their routes](the-controllers-turn.md) 1 to 1.5 s after their verdicts at the 99th percentile on a busy machine, or 0.3 to 0.4 s if it keeps its connections open. The aim is 0.1 s. The largest of each verdict go first. A controller needs about 15 KB for each victim.
- A cell of over 1,000 routers with no baselines read unknown for 19 s, where 0.5.0 took 14. A fix has been measured only with 8 routers.
- For 10 s after a server's own outage, or while its reading threads keep stalling, a short flood on whole links can raise no alarm if its owners are behind. With starved owners, a victim's flood can be recorded as one on whole links too.
- An overload of IPFIX once had an innocent /24 named. Plain loss is not ruled out as its cause.
- Inside a zone, the deadline of 200 ms at that distance is [missed](where-the-time-goes.md) round a loss of power, in a campaign's onset, and with 2% loss.
- With no fault or campaign, alarms took up to 466 ms with 7 collectors of 5,000 routers each, and 8 of 50 such collectors thinned over 1% of their samples.
- Among 100,000 victims, large floods took 447 and 619 ms on a busy host. At 12 million IPFIX records a second they take 257 ms.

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
- The drill of 100,000 vantages fills 32 cores and fails. It breaks the deadline or the promise that readers are served, or does not finish. [A run of 0.8.0](figures-of-0.8.md) on a busy host had 38 false alarms and was 72% available, and 126 of 512 floods began while an alarm was still open. [On an idle host](figures-of-0.9.md), this release was 90 to 95% available, and 0.8.0 69 to 92%. Neither had a wrong verdict.
- The drill of 4,000 sampling vantages, 20 ms from five servers that fail in turn, fills 8 idle cores, and [holds its deadline of 240 ms](figures-of-0.9.md) by as little as 23 ms. On busy cores 0.8.0 took up to 869 ms, and once left an attack open for 5 s after its flood.
- A drill's generator that falls a second behind drops its pages. Its senders then repeat at their full budget, and it never recovers.
- A drill with 1,000 lying lone vantages and 20 ms between machines holds on 32 cores. On 8 cores of a busy machine, half of which its generator takes, its largest region seldom reads clear, where 0.6.0 passed on an idle one. The drills `split-drowning` and `split-starved` run 24 trackers, and fail on 12 and 14 cores of a busy machine, where regions read unknown as the baselines come into use. Each [held once](what-split-cells-cost.md) on 8 idle cores. [Three causes](a-large-cell-overloaded-its-owner.md) are fixed.
- A growing crowd on one /24 can take over a core in each tracker that hears it. If the tracker falls behind, its region reads unknown while the crowd stays, and the reason says that routers are late. That left split cells 98.6% and 99.25% available in two runs of harmless traffic.
- A thin carpet can be named as its halves. A short, weak one can raise an alarm with no victim, so the drill `late-alarm` fails, as it did in 0.5.0.
- If all of a cell's traffic grows ninefold, its alarm can last 1 s too long.
- With the budget of 10,000 routers and 95% of reports lost, [a flood needs](repeats-under-heavy-loss.md) about 30 samples a second to be named within 10 s behind lone vantages, and about 100 in a busy split cell. A thin one then stays open for over 15 s after its end.
- A lone vantage with no `lone_vantage_at` needs its new file if all its servers are replaced at once.
- Moving a relayed cell to another region records its recent floods again there, and moving it back all floods since the first move.
- If routers change cell while their senders are cut off, the floods in their rings are lost, and the time is not listed as unwatched.
- An outage that is longer than the rings is not listed as unwatched for a guard that spans cells.
- The floods of an outage are never recorded if the cell's senders fill their budgets, although their rings hold them.
- With a budget for 10,000 lone vantages and 2,000 samples a second at each, an outage of 22 s is never replayed.
- If all of a cell's owners are away while a service triples, they name it as an attack when they return.
- A cut of 3.7 to 3.9 s between senders and servers loses the short floods at its start.
- After a restore, the floods since the backup are never recorded, although the rings hold them.
- After a long outage, new floods wait 3 to 10 s for the replay. Promise 3 has a condition for that, which the brief does not.
- Behind flow caches, a replay gives an outage's floods too early an end.
- About every second cut of 4 to 6 s records a flood that began in it twice.
- A flood that begins while one lone vantage of its guard is cut off for 10 s is recorded in two parts.
- If all servers crash just after a flood and are back in 2 s, its victim's next flood can be joined to it.
- A flood that begins in a cut of under 3 s is dated late.
- A flood was ended early after two of three servers had been down, in seed 850008 of `rig gate intervals`. The cause is not traced.
- A relayed link with no baseline learns a flood as normal if its acks are lost while a note arrives.
- On real processes with faults, split cells had 17 wrong details in 1,555 floods. No layout has passed ten fresh seeds of an independent record check.
- A judge that loses 94% of its pages [delayed an end](bugs/a-judge-behind-on-repeats-held-ends.md) to between 3.15 and 4.15 s in 3 scenes of 30.* The cause is not traced.

## Floods on whole links

- Such a flood is recorded as two attacks in a row if it begins in an outage of all its judges, and outlasts that.* One that no judge hears of within 23 hours is lost.
- A campaign of small floods [explains](../docs/links.md#in-the-judge) a flood on whole links by its date, not its size. It hides a flood with no victim that joins it. It gets an attack with no victim itself if all its first victims give way to later ones, if the links pause in it, or if no judge hears them for nearly ten minutes.
- If all reports of such a flood are over a second late, a judge whose machine stood still can see it and yet not record it.*
- A hostile class on under a third of a cell's links is flagged half a second late if it goes to one protected block, and yet names no victim.*
- In a cell of under 20 routers, a link is no witness to a rise of under 20,000 packets a second, however many addresses that goes to.*
- A flood of the usual mix on a few links reads clear if other links lose as much at its onset, if it is small and rides on the links that took a failover,* or if links that fell earlier return for a moment or hover at half of their normal.*
- Such a flood also reads clear most of the time if it brings under about four times their normal to barely enough links for a doubt.
- A failover that triples a few links [reads unknown](../docs/links.md#a-rise-in-doubt) until it is learned, unless other links have lost four fifths as much at most 2 s before. So it does if the routers that lost the traffic fall silent or are f at most, if its links dip together for a moment,* or if all judges restart meanwhile. Harmless workloads were 99.3 to 99.8% available, where the aim is 99.5.
- A large game or crowd on a few links keeps its region unknown for hours, or until `relearn`.
- A [rise in doubt](../docs/links.md#a-rise-in-doubt) is not listed if it passes in an outage of all its judges.
- In small cells, weak or coarsely sampled floods are sometimes late or missed: 23 trials of `floodwatch evaluate targets harsher --quick` miss their targets.
- If no judge has ever borne a sender's clock out, and that is stepped and its machine reboots, its floods on whole links are misdated, or recorded twice.
- In a cell of seven, one liar turns a service on two links into an alarm.
- Short UDP or the usual mix on a few links can read clear for 1.3 s before it reads unknown.
- After 4,096 attacks have ended, a late report of such a flood can lose its earlier, unexplained part.
- `explained_by` goes by time alone, so a flood on unprotected addresses can be labelled with an unrelated small attack.
- Time in which victims were weighed and whole links were not is listed as watched.

## Exports

- If exports are lost in bursts, a flood that begins in one is dated from its end. Behind flow caches, its peak can then be half of the truth, and its attack stay open while the bursts go on.
- If a fifth of the exports is lost in bursts, a flood just over the floor may stay unconfirmed, as 9 of 800 did.
- A copy of a datagram can count again if it comes over two minutes or 16,000 datagrams after the original. So can copies that are over 3 s late and begin in a pause of their router, until that pause ends.
- With an active timeout of 120 s, a split cell once recorded a flood's end after 220 s, where a whole cell took 137.
- An active timeout of over 120 s, or one of over 65 s that neither the roster nor the exporter states, ends a steady flood's attack between exports. With 120 s, a customer's traffic read 58% of the truth, which has not been measured since attacks were mended.
- With `direction = both`, egress samples that give the switch itself as their input count twice, so a web server under its ceiling is named.
- A VRF's number with a spreadsheet's thousands separators is read as several VRFs, in silence. No flow then counts.
- With `direction = both`, records that are marked as dropped are halved, although a dropped packet is sampled only once.
- For a protocol with no ports, first fragments cannot be told from later ones, so `filter`'s preview cannot say what a rule on those matches.
- A forwarding status of `unknown` is read as forwarded, so a report says that routers dropped nothing of a flood that they stopped.
- The numbers that routers write for an AS that they cannot name are shown as source ASNs, and `asn_file` is not asked.
- An attack's pcap shows packets of 40 bytes as 46, and lacks their flag URG.
- By default, a flood inside a VPN is booked to the same public address, which can then be diverted. sFlow has no setting against it.
- A standing queue of exports is forgiven after three hours for each second, and then supports clear on data that is over 1 s old.
- The reverse half of a bidirectional flow record is ignored, so a flood in it is missed.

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
- If a cell changes region while its collectors are cut off, a flood that they have kept is lost.
- A cell's unwatched times vanish from every search when it changes region or is removed.
- One lying lone vantage can make a member on a new disk record up to 11 minutes of traffic without a customer that was removed in them. This was read in the code, and not run.
- After a rotation of keys, a collector that loses its state folder is locked out until it gets a new file.
- Unwatched time can be listed from a minute too early.
- A new server can record a kept flood on a prefix that has just been removed.
- A hub's backup of a zone has neither customers' traffic nor unconfirmed floods.
- If no member has all the traffic, `backup` takes the first that answers, and not the fullest. A damaged file that no peer has is named only by the first backup that lacks it. `ledger backup` does not say what a nearly full server failed to save.
- By reading, a new member may serve a backup while the members that hold the traffic are unheard. A restore writes the traffic before the ledger, so a small disk may stop it.
- Going back to the release before leaves at a webhook every route that was announced since the backup and not released first.
- The upgrade from 0.7.0 sends a diversion that is in force again with NO_EXPORT, so an outside scrubber loses it.
- After an upgrade from 0.6.0, chat is told that an open attack's mitigation has changed. That attack's peak once fell by 4%.
- A second change of members during the copy of traffic and profiles can lose those, if the members that hold them are unheard meanwhile. So can a holder whose disk has been full for a minute. A new member that restarts early can show `disk_slots_missing` as 0 too soon.
- A departing member whose disk hangs holds up its own removal until it is stopped, and so do new members with nearly full disks.
- A kill at the instant of a revocation, or a full copy-on-write disk, can revive a token until that process has caught up.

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
- A flood that ran unnoticed through over half of the calm period before its date can have its fixed rule withheld. At a busy collector that can be under a minute. A shorter one can keep a mined rule away. A service that began in the later half counts as the flood's beginning, and is not spared.
- After a controller's restart, a liar's false marks can get a rule withdrawn for a moment, if one honest router marks drops and the others hide them.
- A fixed rule that matches the victim's own traffic drops it until the attack's samples are read, which in a campaign may be never. Without `adaptive` it drops it throughout if that enters by f routers or fewer, if the flood is unconfirmed, or if the policy is `broad`. With any policy it does so if only routers that export no ports carry that traffic.
- A mined rule for a carpet can drop over 1% of a quiet host's traffic, while it keeps within 1% of the carpet's.
- The ordinary SYNs in a flood on a seldom sampled victim get no rule.*
- Behind flow caches, or routers that have never marked a drop, [rules are slow to fail](../docs/effect.md#when-rules-have-failed) or never do. A collector forgets at a restart which routers mark drops, so `otherwise` waits for their next mark unless its twin remembers.
- A route is not held for discards that f routers or fewer see.
- A second controller that is cut off restores a released blackhole at a shared webhook. Releasing it again exits 0 and does nothing.
- If zones' controllers share a receiver, one zone's release takes the route from another's running flood for 10 to 16 s, while that reads `announced`.
- With a controller in each zone, a flood through two zones is held against a threshold by halves, and gets no route and no message.
- Behind flow caches, an unconfirmed flood's released route returns at the next export.
- Such a flood is also told as ended at each export, and recorded as many floods of no length.
- Two controllers mine different rules for a shared receiver, up to twice its budget. A dead one's rules outlast `release --all`.
- A steady flood's mined rules can change 70 to 120 times in 30 s, for no gain.
- Behind flow caches, half of `filter`'s previews have no samples of the flood.
- Once the hubs' controller has been silent for 5 s, a zone's controller resolves the page for a flood that runs in another zone.
- A zone's controller resolves the page for a flood through two zones when it leaves that zone.
- Incidents that the younger of two controllers opens while the older is cut off never get `ended`.
- After one of two controllers has lost its folder, PagerDuty's alerts stay open, since each waits for the other.
- While two hubs reach different zones, running unconfirmed floods are told as ended again and again.
- Two controllers give an unconfirmed flood's diversion different keys and epochs.
- Behind flow caches no length is mined. So a flood from twelve bots is only two thirds dropped and [gets `otherwise`](bugs/a-botnets-last-bots-passed-for-a-transfer.md), where 0.8.0 dropped it all with one rule. The fixed rules still go by a mean length, and a record of nothing but SYNs is trusted to have one length.
- A client's bare SYN that shows only inside a cached connection's record does not get the rule for bare SYNs withdrawn.
- By reading, a service's samples in other regions are left out of its host's calm for the time of an earlier attack with such packets. With `broad = true`, a withheld rule goes by the trimmed size, and can fall to a proposal.
- `filter --protocol 58` on an IPv4 prefix announces protocol 1, and so drops the victim's ICMP. IPv6 has the reverse.
- An IPv4 flood of protocol 58 gets the broad rule for ICMP, which drops none of it, and no `otherwise`.
- A flood that no rule matches never gets `otherwise` if it lets up every few seconds.
- The mined rules of one victim's ended attacks fill `max_rules`, and a new flood gets none.
- An order to discard misses the packets that a rate limit also matches, if the router sorts that first, and it only overlaps the order or is an order itself. Both read as announced.
- Rules that drop all of a flood are taken to have failed once it has shrunk, so the victim is diverted.
- If only a router's IPv4 template has the forwarding status, its IPv6 records read as forwarded, and working rules fail.
- A controller that returns with an empty disk while a region's collector is down has the router drop that region's routes for 3 s.
- With rules that cannot be merged, a campaign made about 2,700 changes at the router in the 12 s after its floods had stopped.
- Routes were once stuck at `sending`, and a rebuilt zone once never returned. Neither cause is proved.
- A rule that is still on trial in its hold stays untried if the controller restarts, or if another vector's attack begins on its victim.
- In a campaign, if routers hide what they drop, a steady flood's fixed rule [can come and go](bugs/a-dead-cell-made-a-rule-flap.md) when its victim has had stray matching packets at more than f routers.* 200 victims that had been thinly probed had 3 and 78 withdrawals in two runs, where 0.8.0 had none. By reading, samples without ports count as such packets, and can also split a merged rule.
- A whole trial is not repeated, so a merged rule drops a service that begins later than 10 s before it. A controller that follows one zone hears only that zone's calm.
- Traffic under the floor counts as a service in the trial of a merged rule's bystanders, and of a victim whose attack ends before its samples are read. So the thin part of an earlier pulse can get such a rule withheld.
- While any cell is down, no new flood gets a rule that does not spare ordinary traffic. Nor does any in a zone of over 1,024 senders.
- One in four pulses of 0.4 s gets no blackhole, although it is far over the threshold, since only the present trimmed size is sent and not its peak. Among 600 victims, blackholes once came 24 s late.
- A `[notify]` table that spells its customer in another case tells of no new attack, and reports that as its error. Such a policy's blackholes and rules wait for a confirmation once its state folder is lost.
- A hubs' controller that starts while one zone is down omits "Unprotected" from the other zone's messages.

## Zones

- An order that a program sends again under a key of its own overtakes later ones if no hub in reach has copied its first try. That takes two hubs that are cut off from different zones, and from each other. [An issued key](../docs/zones.md#orders-and-changes) avoids it.
- At a hub, an attack's order from before the last 4,000 has its zone's id. In `/v1/orders?all=true`, an order that such a one ended reads as ended by itself.
- Hubs slow down to some 30 orders a second once they hold thousands, and answered a quarter of a burst of 4,480 with 503 on three busy cores.
- A hub with an empty disk reads unknown for a zone until it has copied its whole history, at some 80,000 verdicts a second.*
- An `apply` that is run again for a zone that missed it undoes a later removal there, if it has `--replace` or comes from another copy of the folder.
- A cut-off zone's own servers take a router's number from another zone's range. If that zone gives out the same number, the earlier router is dropped, and nobody is told.
- After a zone is rebuilt, hubs give a customer's past traffic without that zone's part, as if it were all.
- `export` writes all zones' expected traffic into each zone's `expected.json`. So `ledger recover --from-nothing` gives a zone rows that only another had, and prints them.
- Once each, 7 of 18 attacks lacked their first 8 to 14 s of effect, and a search at a hub took 5.6 s.

## Configuration

- If a zone is out of reach during an `apply`, the others have the revision, and it lacks that until `apply` is run again.

## Unconfirmed floods and `explain`

- A status's list of 16 unconfirmed floods is shared among routers within each judge, but merged across judges by size. In a region whose cells have different judges, a liar can push another cell's flood off that list, and so hide it from a policy with `unconfirmed = true`. The wall, the command and notifications are not affected. This was read in the code, and not run.
- The end of an unconfirmed campaign is told no sooner than ten minutes after its last new flood. A controller's restart renews each router's allowance of messages.
- The controller's `alertmanager` output does not tell of unconfirmed floods. Only `[notify]` tables do.
- `explain` has no baseline or table for a past attack, since the ledger keeps none. It shows a carpet only once that stands out from its block, and does not say how much of the ceiling of expected traffic is used.
- A tracker stands still while it explains, at worst for 42 ms in the rig. Questions get about a tenth of its time.

## Dismissals and expected traffic

- Expected traffic counts for no flood on whole links at any rate, so above its ceiling only the search for victims finds it. A lone vantage that captures from an interface still counts it on its link.
- A row for a protocol's number excuses every protocol but TCP, UDP, ICMP and GRE.
- Profiles and mined rules do not leave expected traffic out, so another UDP flood on that host may list its samples. This was read in the code, and not run.

## Customers' tokens and reports

- On loopback, a request with no token reads everything. `check` only warns if customers' tokens exist beside no `read_token`.
- An attack belongs to the customer whose row holds the whole victim. A customer whose prefix lies inside a wider carpet does not see that carpet, and no customer sees unconfirmed floods. A report does not list times that nobody watched.
- When a prefix changes hands during an attack, the former customer still sees that attack's sizes and routes. The new one does not see it. If the prefix comes back, the first sees the packets that were sampled in between. Messages go by today's list.
- While a hub cannot reach a zone, a report lacks that zone's attacks, although the hub has a copy. It says `incomplete`, and the command exits 2.
- What was dropped is known only while profiles are kept, and on a server that is no member only for the newest 32 attacks.
- A report reads all withdrawn routes back to its oldest attack in one query, at about 0.1 s for a million. The store gives up after 2 s, so an estimated 20 million routes in the period would give 503.
- A report counts dropped bytes twice if a host's attack lies inside a carpet of the same vector.
- A report gives the drops of a part of an attack as those of its whole length.
- One unbroken flood is three attacks in a report if it enters by a second region three times.
- With a zone out of reach, a customer's commands print half of its traffic as the whole, with no warning.
- A flood of which a mined rule drops nothing reads `whole`, as do ordinary SYNs under `adaptive`, and a smaller flood under an earlier one's held rule. Rules that fell short read `whole` in the report afterwards.
- After a withdrawal that was carried out but not acknowledged, the next attack is reported as `whole` with no route. After one that was refused, it reads `none` although the route stands.
- A report says that nothing was done if the output took the route over 1 s after the attack's end, as behind flow caches, or if the controller died as it was taken.
- An attack under an older route reads mitigated afterwards even if the BGP session was down throughout. By reading, ExaBGP's acknowledgement counts as taken even with no session.
- A controller that starts during a flood turns an old filter that matches none of it from `unknown` into `part`. A DNS flood under only the fixed rules always reads `part`.
- A host that changed hands in mid-attack under 0.8.0 shows its former customer all of that attack's effect.

## Customers' traffic

- One router with a flow cache delays all of its zone's steps of traffic, and `top`, by its active timeout.
- No traffic is recorded while over a tenth of the roster has no running collector or lone vantage. In a roster of under ten, one lying lone vantage can also make steps unknown.
- At a hub, the total of all customers counts a packet twice if its guard is in another zone. A single customer's figure does not.
- A customer with both guarded and unguarded prefixes reads low if its guarded traffic enters at the guard itself, since only the larger of the two sums counts.
- A collector whose routers have different twins loses its open steps when those twins change.
- A member with a new disk copies at 5 MB a second at most. Neither a full copy nor alarms during one have been timed, and charts are not copied.
- Counting costs a collector [9 to 24 ns a sample](customers-traffic.md), and 57 to 76 ns with a million prefixes, where the aim was a few.
- `calm_as_of_ms` is null for about one cache timeout after each verdict.
- Dividing twins' routers between them stores the step of the change at up to 1.75 times the truth.
- A customer that is removed reads 0 in its last step.

## Orders

- A cut that outlasts 4,000 ended routes still leaves a released one in the zone that was cut off.*
- Wrong clocks, or keys that are forged a minute at a time, can push orders' stamps ahead, so that an older order wins.
- A dismissal leaves the route of an unconfirmed flood that runs on in another region. A controller that is down from a dismissal until its attack's end keeps the routes of its earlier stages for their hold.
- Rebuilding a zone diverts a dismissed attack for about a second. A dismissal that is sent again under its key once overrode a later `confirm`.
- A controller never forgets a vector, so one that the ledger has given back to a nested attack voids a later dismissal. A release that is forwarded late covers unconfirmed floods that began during the cut.
- `divert` of a prefix exits 0 although its route is only queued, if any route inside it is announced.

## The pages

- A released merged rule returns as host rules, which can push out another customer's rule, unnamed.
- With `max_routes` full, a new diversion takes an open attack's route, and the notice is green.
- A /16 is blackholed with no question, where the command asks one.
- Confirming a proposed diversion also confirms a proposed blackhole.
- A confirmation reads as a success although `release --all` has come meanwhile.
- Releasing a prefix ends its own manual filter and diversion, and proposals inside it, without naming them.
- `explain` says "Is not under attack" while 3 of a cell's 8 routers are silent, with none listed as unanswered.
- A flood through two regions shows both regions' size with one region's vectors, ports and start, and counts twice in the customers' list.
- Traffic and the report hide a blackhole behind "1 more", show a released diversion, and omit manual routes and dismissed attacks.
- After signing out, another tab can show live data again by Back. A tab at another server's address stays signed in.
- Renewing expected traffic with the defaults shortens it and changes its ceiling.
- One router's claim of 80 Gbit/s puts a customer at the top of the wall, with no mark.
- With seven attacks and one unconfirmed flood, the wall's tiles shrink to nothing.
- The page cannot take back a release, and has no button for `filter`.
- Addresses break across lines in tables and in print.
- After a campaign, a customer's filter finds no row for its next attack.
- A search of unconfirmed floods stops at 100, so two routers' small claims can hide a large one.
- In the report, a heading stands above the wrong part, and later printed pages have no column headings.
- On a phone, "Skip to the open attacks" and the low tiles lead to the wrong place.
- Paging leaves the view at the bottom of the next page, and Back returns to the first.
- Several screens word things wrongly: `explain` on ceilings and exempt addresses, "dropped 0 B" for a diverted attack, raw errors such as "expected u64", and "Abstaining" for a silent router.

## Maintenance

- If a window is ended early, a collector that hears no server ignores its routers until the planned end. The region can read clear meanwhile, and the time is listed as unwatched.
- Draining routers that are in maintenance raises a lasting alarm with no victim on the others, where the same failover without a window raises none.
- `relearn` while routers are drained raises a lasting alarm with no victim when their window ends.
- Behind flow caches, two routers that were switched off just after their window began delayed an attack's end by 25 to 28 s more than in 0.8.0. The cause is not traced.
- A server that restarts across a window records attacks that only the ignored routers showed.
- If most of a cell is in maintenance and not calm, time is listed as unwatched with no end.
- Routers in maintenance still count in customers' traffic and in `top`.
