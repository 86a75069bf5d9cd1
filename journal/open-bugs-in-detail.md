# The open bugs, case by case

[Known issues](../docs/known-issues.md) merges these by cause. Here each case has its own conditions and figures, for whoever sets out to fix it. A star (*) marks a bug whose test `cargo test --workspace known_bug` runs. What no design can cure is under [limits](../docs/limits.md). Below, f is the number of routers that may lie. A policy "cannot divert" unless it has `otherwise = "divert"` and an output that takes diversions.

## Floods on victims

- A region once read unknown for 1.3 s just after a carpet had ended. Its trackers had no doubt, and the cause is not traced.
- A status lists only 16 unconfirmed floods of a region.
- Several unconfirmed floods in one /16 were named together as a carpet on that /16, in one of two scenes of 400 floods on 60 very unequal routers. The cause is not traced.
- A cell with over about 100,000 busy hosts runs out of memory for them. A large flood can then take over 1 s to name, and the last of thousands over 16 s. With a million, its tracker was near its 1 GiB after 90 s, and still growing.
- A crowd that begins up to a second before or after a carpet in the same block can hide it, if that is of ACKs or of UDP to steady ports.
- A region reads clear until a flood of full TCP segments is named. At 20 Gbit/s and 1 in 4,096 that takes about half a second, or 4 s if the flood sets PSH now and then. It could read unknown meanwhile.
- A carpet inside a wider one of the same vector can read too small. In a cell that both enter, its packets count towards the wider one unless they triple that one's traffic to those addresses.*
- Beside a flood of random ports or protocols, a liar can keep a flood with under 1% of its packets from getting a vector. A thin carpet must pass its floor without the hosts that have attacks of their own.
- A crowd that starts just as a flood of its kind of packet stops can hold the attack open for as long as it stays.*
- A DNS flood still ends if 16 times as many short answers join it while its ports or lengths become random, or if it has random ports and under 8 samples a second.*
- About 2% of the floods with 15 samples are not named, where the aim is 1%. Half of those are game-like UDP just above the ceiling.
- With no guards, [one run of the realistic mix](figures-of-0.8.md) caught 87% of its floods, where 0.7.0 caught 91 to 94% on other seeds. All misses were under 1 Gbit/s. A later run, with four regions and another seed, caught 93%, so it may be chance.
- Upgrading a zone's only collector from 0.6.0 after its servers can date the ends of that time late, by the new servers' start, and so join a victim's floods. 0.6.0 stores no last sight of an open flood.
- A carpet around a host whose usual traffic is over half of it is named in pieces, without that host's neighbours.* A piece still has no name after 19 s in one case of ten at twice its floor, and in four at 1.6 times.*
- At 1.6 times its floor, such a carpet had no attack at all in 13 scenes of 40, and its region read clear for some of its last 10 s in 28.*
- If a collector crashes within 7 s of its first start, a flood that has just begun is learned.* For a victim that was already busy, that is 15 s.
- In a guard that spans cells, a flood of 4 s can read 13% low if a router hides it.*
- A part of a carpet that gets its own row in mid-flood can be named as its hosts, if its service has over a quarter of its packets. Those attacks can end over 17 s late.*
- A carpet that ends after some 75 samples was often lost. [One cause](bugs/the-last-samples-of-a-short-flood-were-never-weighed.md) is fixed, and it has not been measured again.
- A carpet that hops between the /24s of a /16 is named only by those, and late, if it stays long enough on each to be named there. While it has no name, its region reads unknown. In a split cell, a thin one that hops among scattered /24s is hardly ever named.
- A carpet that walks through its addresses in about 4 s can be named as two halves, and has a gap in its name when one of them ends, as on 2 of 7 seeds.* In a split cell, about one in eight thin carpets that walk has its stretches named inside it, and its peak can be half too high.
- In split cells and behind lone vantages, a carpet of 2 million packets a second on a /20 or /16 may still take up to 0.4 s to name, where 0.6.0 took under 0.3.
- If a carpet narrows to a flood that takes over 14 s to name, that flood is under no attack for the rest of that time.
- When a thin carpet stops walking, its wide name ended 2 to 4 s late on 3 of 24 seeds. The cause is not traced.
- A carpet that walks through its addresses makes over 16 attacks on 5 of 12 other seeds. [One cause](bugs/a-narrow-walk-waited-for-six-ends.md) is fixed, and the rest are not traced.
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
- A carpet on a /12 is named only in part if it has little over half of each /16's floor.* Below that it has no name.
- A new UDP service with over half of its ceiling is named as an attack if it touches a carpet of UDP across the edge of a /16.* So are two such services that touch there.
- UDP that needs the ceiling, and hops among a block's hosts four at a time, reads clear for 2.5 s if each has under twice its ceiling.
- About one carpet in 5,000 was named as its two halves. None of 21,600 has been since the test of repeats was mended, but the cause was never traced.
- An attack that a guard confirms can stay open 15 s too long if another cell sees a trickle of it.*
- A collector or server that was down while a floor was raised names traffic under the old floor when it returns, unless [a current owner](a-stale-owner-yields.md) watched that time. In a cell with a silent router that is not in maintenance, no owner is current.
- A region reads unknown while an owner with old rows follows traffic that a current one does not see: for about 3 s after a cut, or 15 s if that is just under its new limit. Such an owner holds an open attack open until it takes the row that would end it.
- A cell's only collector goes on excusing traffic whose row has been removed, until it hears of that. Its region reads clear meanwhile.
- While a long prefix list is on its way to a sender, a flood on one of its new prefixes reads clear. That time is listed as unwatched.
- A collector that never gets one line card's exports passes for current, so it could overrule a twin that has just restarted and sees a flood there. This was argued, and not run.
- Behind flow caches, traffic is judged by the floor and ceiling of the time of its export. A flood is lost if its prefix has been removed or made exempt by then.
- A server that never had a version of the prefix list can book a cached flood of that time to the wrong customer, or raise an attack for time that was exempt. Of the versions that it had, it [remembers the last 256](bugs/a-returning-server-booked-a-cached-flood-to-the-next-customer.md).
- An `expect` that is given after a cached flood's end, but before its export, once lost that flood. A cached flood that outlasts a maintenance can be dated up to 9 s inside the window.
- If an exemption is lifted in mid-flood behind flow caches, [the attack comes after 32 to 37 s](bugs/a-lifted-exemption-waited-a-timeout.md).* The first later flows come after 16 s, and 0.8.0 took 2. The cause is only partly traced.
- Liars can have a flooded part or host of a carpet [named up to 0.7 s before the whole](tests-that-passed-by-luck.md#a-part-that-liars-make-loud).*
- A first start names steady QUIC uploads of one size that are over the ceiling.* That may be why a steady QUIC proxy was once named.
- New proxies on a block can pass for a carpet of SYN-ACKs if their downloads are thinned. Only hosts are [protected from that](bugs/thinned-downloads-let-a-proxy-pass-for-a-flood.md). This was argued, and not run.
- SYNs at 80% of their floor are named by luck in a third of scenes.*
- If a cell of 400 routers is thinned to 1 in 66 for its first 24 s, steady hosts can be named when that ends, as 15 of 100 were in one scene of some 20.*
- While a tracker's room is overrun, one of 64 floods of under twice the services' size can have no name after 18 s, as in 2 scenes of 8.*
- Four more tests of the tracker and the relay [fail on other seeds](a-review-of-the-tests-of-0.9.md#other-tests-that-pass-by-their-seed), by ending or adopting a flood about 2 s late or by thinning a sample. Most of the rig's tests have not been played on other seeds.
- A peak was once three times the truth, and four in whole cells were under half of it. Neither is traced.
- An attack's first peak is about a third of its flood, so a policy with a higher threshold acts a quarter to half a second after the alarm. The peak allows for 250 ms of held-up exports even where the routers' other samples show no pause.
- An attack can end while a live tracker that gets under half of the samples still sees its flood, since a far better informed one overrules it.
- At 1 in 16,384, 40 harmless new servers keep a region unknown for 14 s.
- A carpet over several listed prefixes is missed if each is under its floor, although the samples suffice.*
- Under loss, a well-sampled flood under twice its ceiling or six times its baseline can still be learned, and so can one whose loss sFlow's weights make up for. A small new service is not learned while it has too few samples to be tested. A collector with no baselines joins a false attack of its only warm twin.

## Heavy load

- Of 50 collectors with one cell of 5,000 routers and a million samples a second, [two read unknown for most of their run](growth-with-collectors-and-zones.md), and named floods up to 3 s late. The cause is not traced, but such a cell [outgrows its tracker's room](a-calm-samples-cache-lines.md).
- A change of routers, expected traffic or tokens [pauses a collector's reading](bugs/a-revision-paused-reading.md) for 23 ms at 8,000 routers. It has not been timed in a campaign.
- In a campaign's first 20 s, the pages' totals are up to a quarter low, since they add up the attacks' own figures. `/v1/customers` is right.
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
- Only a process's trackers [share a limit of memory](memory-for-all-trackers.md). Open floods, the outbox and the fold are not charged to it, and hubs and controllers have none.
- With 100,000 victims at once, [the last took 20 s to name](figures-of-0.9.md),* and a large new flood up to 0.26 s. The collector lost 1.6% of its datagrams, where 0.8.0 lost 0.18%. On a busy machine the last took 20 s, and a third of the attacks stayed open for over 25 s after their floods.
- In [a shortened storm](no-shard-waits.md) with two cores for each server, the last of 100,000 victims took 14 to 17.5 s, since some thousands were named only when it had stopped. The cause is not traced. While the host withheld CPU, the last took 30 s and the collector lost 4.9% of its datagrams.
- A collector that was starved of CPU lost 6% of its datagrams, and never recorded 31,073 of 100,000 victims. Heavy thinning now reads unknown and is listed as unwatched, but that storm has not been run again.
- A collector's turn that files its reports for over 0.5 s counts as a stall, whose backlog can cause the next.
- An overloaded collector can need 15 s of calm to end an attack, so closer pulses become one.
- Under overload, ends and sizes wait 1 to 4 s, where promise 5 allows half a second.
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
- Reports carry no DSCP by default, so a flood that shares their link delays alarms. The page has no copies in datagrams, and waits for each lost segment.
- With no fault or campaign, alarms took up to 466 ms with 7 collectors of 5,000 routers each, and 8 of 50 such collectors thinned over 1% of their samples.
- Among 100,000 victims, large floods took 447 and 619 ms on a busy host. At 12 million IPFIX records a second they take 257 ms.

## Split cells and lone vantages

- A tracker of a cell with over 1,000 routers needs about a quarter of a core, and about twice that as its baselines come into use. With a third of a core or less it can stay behind. It then names a carpet seconds late, even after its end, and at times some of its /24s beside it.
- If all senders crash in an outage of the servers, a flood can lack up to 2 s after their return that are not listed as unwatched, as in 1 of 460 simulated scenes. That has not been run again since missed time became [a debt](missed-time-is-a-debt.md).
- A sender's crash loses its ring's last second, although the rings are promised through any restart.
- On a server that is short of CPU, the replay of an outage takes 4 to 10 s or more, and ends and their routes wait for it. If the victim's next flood begins meanwhile, the end is forced, and what the replay then finds beyond it is another attack.
- In a relayed cell that has just lost over f routers, ends wait for up to ten minutes, and routes stay meanwhile.
- While a long replay runs, a past flood is not yet on record, although its time may already read as watched.
- When all vantages crashed in an outage of all servers, four floods lacked the 6 s before that crash, and that time was not listed as unwatched. The cause is not traced, and 480 such scenes have not shown it again.
- A flood that spanned the upgrade from 0.7.0 was recorded in two parts, since a cold owner can replay only after 16 s. That has not been run again since [ends restate their attacks](an-end-restates-its-attack.md).
- With three faults at once, about 2 floods in 1,000 were recorded in two parts, joined to the next, or dated as ended early. The four known seeds no longer show it, and that rate has not been measured again.
- A flood that also enters through another cell, whose senders are still away at its end, lacks that cell's size, as 3 of 361 did in one run with faults.
- An attack has twice got the vector of its victim's flood of 6 to 8 s before: once after a cut, and once after sockets overflowed. The cause is not traced.
- A carpet that widens in an outage can be dated as ended a second before the wider one begins.* The cause is in the tracker, so a whole cell may do the same.
- A carpet that widens just before its judges return can be dated up to 1 s early.* That is new in 0.9.0.
- After an outage of its judges or of a sender, a carpet's /24s can be recorded beside it, and it can then be dated short.*
- The drill of 100,000 vantages fills 32 cores and fails. It breaks the deadline or the promise that readers are served, or does not finish. [A run of 0.8.0](figures-of-0.8.md) on a busy host had 38 false alarms and was 72% available, and 126 of 512 floods began while an alarm was still open. [On an idle host](figures-of-0.9.md), this release was 90 to 95% available, and 0.8.0 69 to 92%. Neither had a wrong verdict.
- The drill of 4,000 sampling vantages, 20 ms from five servers that fail in turn, fills 8 idle cores, and [holds its deadline of 240 ms](figures-of-0.9.md) by as little as 23 ms. On busy cores 0.8.0 took up to 869 ms, and once left an attack open for 5 s after its flood.
- A drill's generator that falls a second behind drops its pages. Its senders then repeat at their full budget, and it never recovers.
- A drill with 1,000 lying lone vantages and 20 ms between machines holds on 32 cores. On 8 cores of a busy machine, half of which its generator takes, its largest region seldom reads clear, where 0.6.0 passed on an idle one. The drills `split-drowning` and `split-starved` run 24 trackers, and fail on 12 and 14 cores of a busy machine, where regions read unknown as the baselines come into use. Each [held once](what-split-cells-cost.md) on 8 idle cores. [Three causes](a-large-cell-overloaded-its-owner.md) are fixed.
- A growing crowd on one /24 can take over a core in each tracker that hears it. If the tracker falls behind, its region reads unknown while the crowd stays, and the reason says that routers are late. That left split cells 98.6% and 99.25% available in two runs of harmless traffic.
- A thin carpet can be named as its halves. A short, weak one can raise an alarm with no victim, so the drill `late-alarm` fails, as it did in 0.5.0.
- If all of a cell's traffic grows ninefold, its alarm can last 1 s too long.
- With the budget of 10,000 routers and 95% of reports lost, [a flood needs](repeats-under-heavy-loss.md) about 30 samples a second to be named within 10 s behind lone vantages, and about 100 in a busy split cell. A thin one then stays open for over 15 s after its end.
- 10,000 lone vantages report 5 times a second each, and not every tick.
- A lone vantage with no `lone_vantage_at` needs its new file if all its servers are replaced at once.
- Moving a relayed cell to another region and back can record about 7 s of its floods again. The cure for longer repeats has no test.
- Moving a cell back to its region in mid-flood adds an attack on whole links of no length. By reading, a move leaves up to a minute listed as unwatched if an owner dies just then, or a judge loses its last cell of that region.
- If routers change cell while their senders are cut off, the floods in their rings are not replayed. The time is listed as unwatched, unless the new cell has other judges.
- A gap of f routers or fewer is not replayed while its senders have no spare budget at all.
- If all of a cell's owners are away while a service triples, they name it as an attack when they return.* In a relayed cell that ends within seconds, unless the replay takes longer than the outage did.
- A cached flood in which a replay stops can be shown as ended about a minute late, with its true dates.*
- By reading, a crash in mid-replay can leave the last floods' seconds listed as unwatched.
- Behind flow caches, the live owner ignores a victim's traffic from before it took that victim over from a replay. So up to a timeout of flood raises no alarm while it lasts. The replay records it, at times as a second attack.*
- A flood was ended early after two of three servers had been down, in seed 850008 of `rig gate intervals`. The cause is not traced.
- On real processes with faults, split cells had 17 wrong details in 1,555 floods before ends restated their attacks. Two runs since then lost none of 706 floods, and had 4 wrong details. No layout has passed ten fresh seeds of an independent record check.
- A judge that loses 94% of its pages [delayed an end](bugs/a-judge-behind-on-repeats-held-ends.md) to between 3.15 and 4.15 s in 3 scenes of 30.* The cause is not traced.

## Floods on whole links

- Such a flood is lost if no judge hears of it within 23 hours.
- A campaign of small floods [explains](../docs/links.md#in-the-judge) a flood on whole links by its date, not its size. It hides a flood with no victim that joins it. It gets an attack with no victim itself if all its first victims give way to later ones, if the links pause in it, or if no judge hears them for nearly ten minutes.
- If all reports of such a flood are over a second late, a judge whose machine stood still can see it and yet not record it.*
- A hostile class on under a third of a cell's links is flagged half a second late if it goes to one protected block, and yet names no victim.*
- In a cell of under 20 routers, a link is no witness to a rise of under 20,000 packets a second, however many addresses that goes to.*
- A flood of the usual mix on a few links reads clear if other links lose as much at its onset, if it is small and rides on the links that took a failover,* or if links that fell earlier return for over 10 s and fall again.
- Such a flood also reads clear most of the time if it brings under about four times their normal to barely enough links for a doubt.
- A failover that triples a few links [reads unknown](../docs/links.md#a-rise-in-doubt) until it is learned, unless other links have lost four fifths as much at most 2 s before. So it does if the routers that lost the traffic fall silent or are f at most, if their traffic had just returned for under 10 s, or if all judges restart meanwhile. Harmless workloads were 99.3 to 99.8% available, where the aim is 99.5.
- A [rise in doubt](../docs/links.md#a-rise-in-doubt) is not listed if it passes in an outage of all its judges.
- In small cells, weak or coarsely sampled floods are sometimes late or missed: 23 trials of `floodwatch evaluate targets harsher --quick` miss their targets.
- In a cell of 12 routers, a weak or sampled flood can take 300 ms. Each link needs 12 samples above its own limit, although the links' samples together suffice much sooner.
- A cell of new routers makes its region unknown for about 5 s.*
- If no judge has ever borne a sender's clock out, and that is stepped and its machine reboots, its floods on whole links are misdated, or recorded twice.
- In a cell of seven, one liar turns a service of scattered short UDP on two links into an alarm. [Asking for a fourth link](bugs/a-liar-made-a-service-on-two-links-an-alarm.md) would narrow promise 3, and only move the case.
- Short UDP that is aimed at one block reads unknown on f + 2 links of a small cell, and raises no alarm, although that is over a third of its links.
- A crowd of 2.5 times a cell's packets can raise an attack with no victim, although only a flood of 3 times is owed one.
- A rise on a few links that walks from block to block reads clear for 1.2 s before it reads unknown.* A steady one does for about 1 s.
- After 28,672 attacks have ended, a late report of such a flood can lose its earlier, unexplained part.
- `explained_by` goes by time alone, so a flood on unprotected addresses can be labelled with an unrelated small attack.
- Time in which victims were weighed and whole links were not is listed as watched.

## Exports

- If exports are lost in bursts, a flood that begins in one is dated from its end. Behind flow caches, its peak can then be half of the truth, and its attack stay open while the bursts go on.
- If a fifth of the exports is lost in bursts, a flood just over the floor may stay unconfirmed, as 9 of 800 did.
- A copy of a datagram can count again if it comes over two minutes or 16,000 datagrams after the original.* So can copies that are over 3 s late and begin in a pause of their router, until that pause ends.
- With an active timeout of 120 s, a split cell once recorded a flood's end after 220 s, where a whole cell took 137.
- An active timeout of over 120 s, or one of over 65 s that neither the roster nor the exporter states, ends a steady flood's attack between exports.* With 120 s, a customer's traffic read 58% of the truth, which has not been measured since attacks were mended.
- An attack's pcap shows packets of 40 bytes as 46, and lacks their flag URG.*
- With sFlow, a flood inside a VPN is booked to the same public address, which can then be diverted. Each sample names its port, but no setting leaves a VPN's ports out.
- A queue that has delayed a router's NetFlow or IPFIX ever since it was first heard is taken for a slow clock, so that router supports clear on old data. Its stamps show that one of the two is wrong.
- A hidden cap on a router's samples takes about 250 samples to show, once it is reached. Nothing shows that so many are needed.
- If a flood's last exports arrive after 2 s of newer, calm ones, its end is dated early, and those exports never correct it.
- Behind flow caches, pulses of the same flows that lie 4 to 6 s apart can become one attack. Only the pauses inside a record cannot be seen.
- By reading, a router that exports bidirectional records on all of its ports has their reverse halves counted twice.

## The record

- A collector that starts with an empty disk in an outage of the servers misses that outage's floods if it restarts,* or if they are older than [the exports that it holds](../docs/collector.md#following-the-cluster). It also misses those on whole links, with no time listed as unwatched, if no server gives it baselines within 2 s.
- A collector or lone vantage whose clock is wrong misdates its floods if its machine reboots before any server has told it the time.* If its twin has recorded them, each becomes two attacks.
- If a kept flood's prefix changes before its delivery, a server that never had the earlier version can book the flood to the next customer. It can still drop the flood if a judge kept it, or after a recovery, or after many changes of a very large configuration.
- If one collector of a pair hears under half as much as its twin, and the twin fails just after a pulse, the next pulse can be named 15 s late. If the twin goes deaf just before that pulse, the gap can be recorded as flooded, as in 1 of 40,000 simulated histories with such pairs.
- A peak can be up to twice too high if a flood that has often changed falls just before another vector joins it, or if a collector that hears far less than its twin reports first after an outage. A peak was too high in 3 of 40,000 simulated histories with such pairs. A later sweep of 20,000 random and thinned ones found two more.
- If the only collector that hears a thin flood loses its disk or is cut off just after it, the end can be dated up to 15 s early.* If it crashes, and reports only after the attack has ended, the flood's last 1 to 2 s can be lost, as in 2 of 20,000 simulated histories.
- If a collector gets some of a flood's routers only very thinly, and its twin loses over half of the others' exports, an attack that narrows to those routers may end early. This has not been seen.
- If a collector that was cut off or stalled reports an earlier onset or a later end only after the attack has ended, that makes [a second attack](an-end-restates-its-attack.md#left-open-word-after-an-end).*
- A restated attack's sizes and effect begin only at `first_began_ms`. A search by `until` once lacked attacks, probably because their starts were restated later.
- An open attack shows its first date until it ends, and a start that was too early is never moved forward. By reading, the calm that rules are mined against can meanwhile hold the flood's first part.
- While an attack's collectors are cut off, it takes in a later flood that others follow on its victim. Its end gives back that flood's peak, vectors and entrances, but the message `ended` keeps the higher peak.
- If a second flood reaches a victim just before the quorum returns, the first can be recorded as two attacks. Restated ends should have cured that, but it has not been run again.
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
- If a cell changes region while its collectors are cut off, a flood that outlasts the cut has a part in each region.
- A removed cell's unwatched times have no cell's name, and one that lasted until the removal is not listed.
- With no fault, a cell with over f nearly idle routers that send no counter samples has several unwatched times a minute, while its region reads clear. 0.8.0 listed none.
- One lying lone vantage can make a member on a new disk record up to 11 minutes of traffic without a customer that was removed in them. This was read in the code, and not run.
- After a rotation of keys, a collector that loses its state folder is locked out until it gets a new file.
- Unwatched time can be listed from a minute too early. One of under a second is not listed.
- A new server can record a kept flood on a prefix that has just been removed.
- A hub's backup of a zone has neither customers' traffic* nor unconfirmed floods.
- If no member has all the traffic, `backup` takes the first that answers, and not the fullest. A damaged file that no peer has is named only by the first backup that lacks it. `ledger backup` does not say what a nearly full server failed to save.
- By reading, a new member may serve a backup while the members that hold the traffic are unheard. A restore writes the traffic before the ledger, so a small disk may stop it.
- `ledger show` does not check traffic or profiles. By reading, `ledger backup` of a server that is no member, or is still copying, lacks traffic and exits 0.
- After a restore, a customer that was added since the backup once read 0, not null, for the steps that were fetched again.
- A member on a new disk gives a customer no effect, and its report no bytes, for a carpet that 0.8.0 recorded, since earlier configurations are not copied.
- A new member needs 8 s at 2 Mbit/s for a list of 200,000 scattered prefixes, which is sent in five times the bytes that random IPv4 hosts need.
- Going back to the release before leaves at a webhook every route that was announced since the backup and not released first. Going back to 0.8.0 loses the attacks' charts.
- The upgrade from 0.7.0 sends a diversion that is in force again with NO_EXPORT, so an outside scrubber loses it.
- After an upgrade from 0.6.0, an open attack's peak once fell by 4%.
- A second change of members during the copy of traffic and profiles can lose those, if the members that hold them are unheard meanwhile. So can a holder whose disk has been full for a minute. A new member that restarts early can show `disk_slots_missing` as 0 too soon.
- A departing member whose disk hangs holds up its own removal until it is stopped, and so do new members with nearly full disks.
- A kill at the instant of a revocation, or a full copy-on-write disk, can revive a token until that process has caught up.
- A stream's cursor that has no hash is trusted once, so its reader would not learn of a rewritten history.
- The stream of a server that has just been cut off says `clear` for up to 1 s more, where only a round trip of at most 600 ms is unavoidable.
- Any reader sees floods' source addresses, and members store them unencrypted.

## Mitigation and notifications

- A withdrawn route is missing from its attack's record if over 2,000 later ones follow it while the hubs reach other zones but not its own, or if every server that has heard of it dies before recording it. While no server hears a controller, that keeps the last 100,000.
- In one run on an overloaded machine, a route was withdrawn too early. The cause is not known.
- Routes stay at a webhook or command that is removed from the rules while the controller's state folder is lost.* [Put the output back](../docs/controller.md#crashes-and-a-second-controller).
- A route reads `announced` once the router has been sent it, even if the router's import policy discards it.
- A merged rule reaches the routers before it is tried on calm traffic, so an address whose own service it matches loses that for a moment. The controller forgets such addresses when it restarts, and finds them again.
- Two controllers can exceed the budget of a shared receiver for up to 2 s, if they give the last places to different attacks.*
- Under a policy that cannot divert, one liar's calm can veto [a mined rule](../docs/filtering.md#lying-routers) that rests on 250 to 400 calm samples, or that comes close to one of the victim's services.
- Under a policy that cannot divert, a liar's calm can let about a tenth of a flood past the mined rules, and half in its first 1.5 s.
- A mined rule can drop all of a service that no calm sample shows, or that shares the flood's ports and lengths. That holds for a stream that begins during the flood too, unless it is QUIC.
- Under a policy that cannot divert, a mined rule can cover lengths that the few samples of a one-router service lack. Calls lost up to 6.5%. If routers hide what they drop, such a service is spared only if it has its own port.
- In about one case of fifty, mined rules are cut round the single sampled ports of a one-router service, and drop over 1% of its calls.*
- A reflector that is spread over many routers can lack its rule at the first read, as on 1 of 40 seeds.*
- A shortfall of rules goes by bytes plus 200 for each packet, so over a tenth of the packets of a flood with very unequal lengths can pass with no `otherwise`.
- If the list of a victim's earlier attacks takes over 500 ms, its calm by reading keeps their samples for good, which can get a rule withheld. That may be why one run on an overloaded machine withheld the rule of a pulse after another zone's.
- The rule for bare SYNs shuts out clients that have under two calm samples, and under a policy that cannot divert also those that send such SYNs to the flooded port. In one run of 14 it did so for no known reason.
- Under a policy that cannot divert, if a liar echoes new traffic from over four addresses at an honest router, that is mined as flood, unless rules must spare it anyway. Under any policy, a liar can bring about `otherwise` with a transfer.
- A later UDP vector from up to four addresses, or from port 443, gets no mined rule, and no `otherwise` while it is under a third of the attack, or a tenth if the policy can divert.
- Under a policy that cannot divert, a merged rule drops a bystander's service that enters by f routers or fewer, if `max_rules` has no room. Under one that can, it does so until the service has 10 samples. Cutting the rule, which a liar can cause, uncovers flooded addresses until they have attacks of their own.
- A flood that ran unnoticed through over half of the calm period before its date can have its fixed rule withheld. At a busy collector that can be under a minute. A shorter one can keep a mined rule away. Under a policy that cannot divert, a service that began in the later half counts as the flood's beginning, and is not spared.
- After a controller's restart, a liar's false marks can get a rule withdrawn for a moment, if one honest router marks drops and the others hide them.
- A fixed rule that matches the victim's own traffic drops it until the attack's samples are read, which in a campaign may be never. Without `adaptive` it drops it throughout if that enters by f routers or fewer, if the flood is unconfirmed, or if the policy is `broad`. If only routers that export no ports carry that traffic, it is dropped where like traffic with ports explains those samples. A policy that can divert spares both those and the f routers.
- A mined rule for a carpet can drop over 1% of a quiet host's traffic, while it keeps within 1% of the carpet's.*
- Behind flow caches, [rules are slow to fail](../docs/effect.md#when-rules-have-failed). A collector forgets at a restart which routers mark drops, so `otherwise` waits for their next mark unless its twin remembers.
- A controller that is cut off restores a released diversion at a shared webhook, at each reminder.*
- While a zone is cut off from the hubs, or for each place that a new flood needs at a full budget, its controller's withdrawal takes a shared receiver's route from another zone's flood until that one's next reminder. A hub passes on no controller's list of over 8 MB, some 15,000 routes, so such a zone's routes are not waited for.
- While no hub reaches both of two zones that have controllers of their own, a flood through both is held against a threshold by halves. Each zone's controller opens its own incident for it.
- If the hubs' controller dies for good, a zone's controller leaves its campaigns, and its incidents in other zones, open.
- A flood that moves from one zone to another is summed twice. One of 3.1 Gbit/s read 6.2, and passed thresholds of 4.5.
- With no quorum, a lone controller repeats no manual blackhole, and twins repeat no rule, while their rows read `announced`. A receiver that restarts meanwhile loses those.
- In one of three restarts of the hubs' controller, a zone's controller withdrew a shared route that the other had just restored. It was back in 0.9 s.
- Two controllers mine different rules for a shared receiver, up to twice its budget, as in one run of three.
- After a crash amid a campaign, routes that were sent and not yet saved have no row and no place in the budget. A webhook [held 175 in a budget of 100](bugs/unsaved-routes-waited-behind-reminders.md) until their holds were over. By reading, they are in no report.
- After a restart, every saved route is sent again before any withdrawal. At a slow webhook, a blackhole waited over 70 s behind 300 routes.
- Renaming an output amid a campaign lists as few as 114 of 900 routes, for under a second.
- FRR 8.4 drops a speaker's Flowspec rules while that speaker restarts, even as planned. A second speaker avoids that.
- Behind flow caches, half of `filter`'s previews have no samples of the flood.
- A controller that starts during an unconfirmed flood gives its diversion another key and epoch than its twin does.*
- Behind flow caches no length is mined. So a flood from twelve bots is only two thirds dropped and [gets `otherwise`](bugs/a-botnets-last-bots-passed-for-a-transfer.md), where 0.8.0 dropped it all with one rule. The fixed rules still go by a mean length, and a record of nothing but SYNs is trusted to have one length.
- Under a policy that cannot divert, a client's bare SYN that shows only inside a cached connection's record does not get the rule for bare SYNs withdrawn.
- By reading, a service's samples in other regions are left out of its host's calm for the time of an earlier attack with such packets. With `broad = true`, a withheld rule goes by the trimmed size, and can fall to a proposal.
- An order to discard misses the packets that a rate limit also matches, if the router sorts that first, and it only overlaps the order or is an order itself. The order's row says so, but the command exits 0, and the attack's protection does not allow for it.
- With rules that cannot be merged, a campaign made about 2,700 changes at the router in the 12 s after its floods had stopped.
- Routes were once stuck at `sending`, and a rebuilt zone once never returned. Neither cause is proved.
- A rule that is still on trial in its hold stays untried if the controller restarts, or if another vector's attack begins on its victim.
- By reading, samples without ports count as stray packets that match a fixed rule. In a campaign they can [cost it its hold](bugs/stray-packets-cost-a-rule-its-hold.md), or split a merged rule.
- A merged rule drops a service that begins under it for 10 to 20 s and until that has 10 samples, or for good if routers hide what they drop. A controller that follows one zone hears only that zone's calm.
- In a full budget with no `otherwise`, of two vectors that alternate, the one that lost its place passes until there is room.
- A tenth of a flood of long answers [passes as short fragments](short-fragments.md), if its victim has too few calm samples to mine a rule for them.
- By reading, one liar leaves a victim with nothing under a policy that can divert, if its diversion cannot be delivered, was released, waits for a person or fits only in part. With `max_routes` full, the victim is bare for over 3 s, and a service that enters by f routers or fewer is then dropped for the rest of the attack.
- Where two of four routers export no ports, a host is blackholed by `otherwise` in the same second as it gets its rules, with no liar. The cause is not traced.
- By reading, if 2f routers or fewer export ports, a liar among them can have a fixed rule drop a service that enters only by the others.
- After a confirmed rule had yielded to a cell that returned, rules once stayed at 88% of the flood for 15 s, where one more would have added a tenth.
- Traffic under the floor counts as a service in the trial of a merged rule's bystanders, and of a victim whose attack ends before its samples are read. So the thin part of an earlier pulse can get such a rule withheld.
- While a cell is down, a new flood on a victim with no guards gets no rule that does not spare ordinary traffic. Under a policy with no `otherwise`, it stays unprotected until a person confirms the proposal.
- A prefix with a guard at only one of its sites can [lose a service at the other](bold-rules-beside-a-silent-cell.md#cost) to a mined rule, while the cell by which that enters is down.
- Among 600 victims, blackholes once came 24 s late.
- If a policy or `[notify]` table of 0.8.0 spells its customer in another case, and the state folder is lost, the policy's blackholes and rules wait for a confirmation, and the table tells of no new attack.

## Zones

- An order that a program sends again under a key of its own overtakes later ones if no hub in reach has copied its first try. That takes two hubs that are cut off from different zones, and from each other. [An issued key](../docs/zones.md#orders-and-changes) avoids it.
- At a hub, an attack's order from before the last 4,000 has its zone's id. In `/v1/orders?all=true`, an order that such a one ended reads as ended by itself.
- Hubs slow down to some 30 orders a second once they hold thousands, and answered a quarter of a burst of 4,480 with 503 on three busy cores.
- A hub with an empty disk reads unknown for a zone until it has copied its whole history, at some 80,000 verdicts a second.*
- An `apply` that is run again for a zone that missed it undoes a later removal there, if it has `--replace` or comes from another copy of the folder.*
- A cut-off zone's own servers take a router's number from another zone's range. If that zone gives out the same number, the earlier router is dropped, and nobody is told.*
- One zone's fleet secret and a hub's token give orders in every zone.
- Once each, 7 of 18 attacks lacked their first 8 to 14 s of effect, and a search at a hub took 5.6 s.

## Configuration

- If a zone is out of reach during an `apply`, the others have the revision, and it lacks that until `apply` is run again.

## Unconfirmed floods and `explain`

- The end of an unconfirmed campaign is told no sooner than ten minutes after its last new flood. A controller's restart renews each router's allowance of messages.
- The controller's `alertmanager` output does not tell of unconfirmed floods. Only `[notify]` tables do.
- `explain` has no baseline or table for a past attack, since the ledger keeps none. It shows a carpet only once that stands out from its block, and does not say how much of the ceiling of expected traffic is used.
- A tracker stands still while it explains, at worst for 42 ms in the rig. Questions get about a tenth of its time.

## Dismissals and expected traffic

- Expected traffic counts for no flood on whole links at any rate, so above its ceiling only the search for victims finds it. A lone vantage that captures from an interface still counts it on its link.
- A row for a protocol's number excuses every protocol but TCP, UDP, ICMP and GRE.*
- A merged rule drops the expected traffic of an address that has no attack, or whose samples are never read, as under a policy without `adaptive` or beyond a campaign's 24 largest victims. A victim that has been left out of it stays so until a restart, even once its row ends.
- Borrowed rules and policies without `adaptive` do not spare expected traffic that has not come yet, and another UDP flood on that host may list its samples in a profile.
- If only a rule that matches one row of expected traffic can stop a flood, all of that victim's rows give way. That is not saved, so by reading a restart can withdraw the rule until the flood shows again.

## Customers' tokens and reports

- On loopback, a request with no token reads everything. `check` only warns if customers' tokens exist beside no `read_token`.
- An attack belongs to the customer whose row holds the whole victim. A customer whose prefix lies inside a wider carpet does not see that carpet, and no customer sees unconfirmed floods. A report does not list times that nobody watched.
- While a dismissal, confirmation or release about an attack stands, it is not handed over with its prefix. The former customer goes on reading it, and the next sees none.*
- An acknowledgement does not pass to the next customer's attack, even if the customer was only renamed. By reading, nor does an order that is recorded just after the handover.
- If a prefix changes hands in an outage, and its flood outlasts that, the next customer gets two attacks in a row. By reading, a flood that is recorded late is cut only at the last of two changes.
- Behind flow caches, the next customer's attack can list a vector that had stopped just before the handover. By reading, it can be dated by a second vector's onset until it ends.
- When a part of a carpet changes hands, the attack stays with the former customer. An attack with no customer is not shown to one that gets its prefix. Messages go by today's list.
- While a hub cannot reach a zone, a report lacks that zone's attacks, although the hub has a copy. It says `incomplete`, and the command exits 2.
- What was dropped is known only while profiles are kept, and on a server that is no member only for the newest 32 attacks.
- A report reads all withdrawn routes back to its oldest attack in one query, at about 0.1 s for a million. The store gives up after 2 s, so an estimated 20 million routes in the period would give 503.
- In steps that 0.8.0 saved, a report counts dropped bytes twice if a host's attack lies inside a carpet of the same vector.
- Ordinary SYNs read `whole` under the rule for bare SYNs until mining has found that short, so also in the first message. Without routers' marks, or once profiles have expired, rules that fell short read `whole` in the report.
- After a withdrawal that was refused, lists and messages say `none` for an open attack, although the route stands.* The report is right.
- A flood under an earlier attack's held, mined rule reads `unknown` while it is open, and `part` in the report, even if that rule drops all of it.
- If the controller died as an output took a route, the report lists that route, but reads `none`, and says that it came only after the attack's end.
- An attack under an older route reads mitigated afterwards even if the BGP session was down throughout.* By reading, ExaBGP's acknowledgement counts as taken even with no session.
- A lone controller that starts with a new folder during a flood turns an old filter that matches none of it from `unknown` into `part`. A DNS flood under only the fixed rules always reads `part`.
- A host that changed hands in mid-attack under 0.8.0 shows its former customer all of that attack's effect.

## Customers' traffic

- One router with a flow cache delays all of its zone's steps of traffic, and `top`, by its active timeout.
- No traffic is recorded while over a tenth of the roster has no running collector or lone vantage. In a roster of under ten, one lying lone vantage can also make steps unknown.
- At a hub, the total of all customers counts a packet twice if its guard is in another zone.* A single customer's figure does not.
- A hub's `top` adds a dead zone's last step for six minutes.
- A collector whose routers have different twins loses its open steps when those twins change.
- A member with a new disk copies at 5 MB a second at most. Neither a full copy nor alarms during one have been timed, and charts are not copied.
- Counting costs a collector [9 to 24 ns a sample](customers-traffic.md), and 57 to 76 ns with a million prefixes, where the aim was a few.
- `calm_as_of_ms` is null for about one cache timeout after each verdict.
- A customer that is removed reads 0 in its last step.

## Orders

- A cut that outlasts 4,000 ended routes still leaves a released one in the zone that was cut off.*
- Wrong clocks, or keys that are forged a minute at a time, can push orders' stamps ahead, so that an older order wins.
- A dismissal leaves the route of an unconfirmed flood that runs on in another region. A controller that is down from a dismissal until its attack's end keeps the routes of its earlier stages for their hold.
- Rebuilding a zone diverts a dismissed attack for about a second. A dismissal that is sent again under its key once overrode a later `confirm`.
- A release that is forwarded late covers unconfirmed floods that began during the cut.
- A preview names one displaced route for each output, also for an order that `never` cuts into pieces, which displaces more.
- The preview of a wide manual filter's release names victims as losing part of their protection, although their own rules stay.

## The pages

- After signing out, a tab at another server's address stays signed in.
- The page has no button for `filter`.

## Maintenance

- If a window is ended early, a collector that hears no server ignores its routers until the planned end. The region can read clear meanwhile, and the time is listed as unwatched.
- Behind flow caches, two routers that were switched off just after their window began delayed an attack's end by 25 to 28 s more than in 0.8.0. The cause is not traced.
- A server that restarts across a window records attacks that only the ignored routers showed.
- If most of a cell is in maintenance and not calm, time is listed as unwatched with no end.
- Routers in maintenance still count in customers' traffic and in `top`.
