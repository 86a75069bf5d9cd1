# Zones and hubs

The code is `crates/hub`, `crates/setup/src/zones`, `crates/node/src/{mirror,shipment,cursors}.rs` and `crates/server/src/api/replica.rs`.

## The problem

A commit takes one to two round trips between the members. In virtual time, with members 80, 160 and 220 ms apart and one dead, that was 460 ms at p99 from detection to a reader. With members 8 to 15 ms apart it was 46.
Pipelining the log would give 310 at best. And a continent whose long links are cut, or filled by the very flood, has no quorum, so it records and mitigates nothing.

`seq` counts by region, so nothing needs an order across regions. A zone can therefore be an unchanged cluster. What is hard is to show all zones as one, under the same five promises.

## How a hub gets a zone's history

None of the rejected options was built. The reasons are from reading the code.

| option | for | against |
|---|---|---|
| A learner of each zone's ledger | Catching up, damage and lost slots are solved | A learner is a peer. It needs the fleet secret to start, and a certificate with which it could speak as a server. It must be listed in each zone's configuration. Its statuses need every judge's news over the long link, and its lease runs 900 ms from the start of its own read, of which 220 ms are gone on arrival. It shows a slot before its own sync |
| A client of the public API | No new protocol | Verdicts are not the ledger. A rebuilt zone also needs the folds' marks, the orders' nonces, maintenance, and the configuration. Without the marks, collectors' runs would be folded into a state that lacks their legs |
| **The slots as stored, on the API's port** | The copy is an ordinary store, so `backup` and `ledger restore` rebuild a zone with no new code. TLS, tokens, revocation and [copies in datagrams](across-sites.md#readers) come with the port. Statuses are the zone's own leases | Five paths between daemons. The hub must mend its own disk. It copies from the first slot forwards, so an empty hub is slow on a long history |

The hub follows **all** of a zone's members, where a reader follows two and trades them. That costs three times the bytes, and needs no rule for when to leave a server. A stream that brings only what another has brought, while far from the end, is hung up, so a long history crosses once.

The design first gave each zone a thread that answers calls, as a server's node does. A view is now one immutable value with the open attacks and the orders in it, so no request waits for a flooded zone's thread.

A zone's feed and subscriber are the server's own, made by a `Mirror` from slots. Three servers' statuses are merged by the client's `Board`, so a hub with a wrong clock ends leases as any reader does. The hub adds one rule: a status must name the `seq` that the copy has.

## Never behind

A hub's stream from a zone is half a round trip old, and up to a second old just after a cut. So a request counts a zone only once the copy has the slot that the zone named in a round which began after the request. It waits 500 ms at most, and not at all for a zone that is known to be out of reach.

A new TLS connection takes three round trips, which is 660 ms on the longest link. So rounds go on twice a second while nobody asks, and keep the connections open. With one round at a time a request could wait two round trips, so a busy hub starts eight in each.

## The cursor

| option | |
|---|---|
| The hub numbers the merged stream | The number would mean nothing at the other hub, or after a lost disk. Hubs would need consensus, across the links that zones exist to avoid |
| Each region's `seq` | [Given up before](one-cursor.md), for its size and because it starved regions |
| Each zone's cursor, under the zone's name | A zone's server does not know its name, and its own cursors have none |
| **Each zone's cursor, found by its ledger's identity** | About 45 bytes for each zone. A zone's server takes its part, and puts the others back into every `id`. So a reader can go from a hub to a zone and back with no gap in any zone |

Three cases needed a rule:

- **A part that no copy has** is of a ledger that is gone, or of a zone that an empty hub has yet to reach. The hub counts: more such parts than zones that it cannot vouch for is a 409. If it cannot tell, it answers 503.
- **A list of attacks from a hub that lacks a zone** has no part for it. A stream resumed from it would start at that zone's end, and the client would never learn of the attacks that are open there. So such a cursor says "read the others whole".
- **A new stream during a cut** could start at the copy's end, and then replays as news what the zone showed before the stream began. Or it could start when the zone returns, and then skips what was decided meanwhile. It starts at the copy's end, and drops verdicts whose epoch is before its own start.

## Searches

A page's `next` is an attack's id, and clients parse it, so it cannot carry a place in each zone. Within one log, epochs are only nearly in order, so a binary search by time would now and then skip or repeat an attack. Within one region they rise strictly. So the hub searches each region by itself, and orders by epoch and id.
A sparse search then reads a zone's index once for each of its regions.

## Tokens

| option | |
|---|---|
| Ask a zone about each token | Nobody could read the copy of a zone that is gone, and each request would cross an ocean |
| Any zone's word admits | A revocation would wait for the last zone, and one zone's administrator could read all others |
| **Every known zone must admit** | A new token needs [help during a cut](#a-token-during-a-cut), since digests cannot tell "not yet added" from "removed" |

The hub checks digests from the configurations that it copies anyway. It forwards a change with the caller's own token, so the zone checks the role again and records the name. A hub that is captured can read everything and see callers' tokens, but holds nothing that can change a zone or forge a report.

## Orders

An order that misses a zone answers 503, and not 200 with a list. Clients of 0.5.0 take a 503 to mean "it may have been given: send it again with the same key", which is exactly right. They would take a 200 for done.

Storing no order is not enough to keep a blackhole from arriving after its release. A request that is written just before a cut waits in the kernel, and is delivered when the link heals. So each carries the time after which the hub stops waiting, and the zone refuses it later.

The controller compares ids to tell whether a release came after a diversion, and each zone counts its own. Listing each zone's copy as an order of its own was simplest, and wrong: a blackhole that one zone had not released would be taken up again when the release expired, after an hour.
Copies are joined by their nonce, an order that any zone has ended is marked as ended, and ids come from dates.

## A zone that contradicts the copy

The first design moved the copy aside and followed the zone, as clients do after a restore. But the likeliest cause is an operator who has rebuilt from the shorter copy, and the longer one is then the only place where some shown verdicts exist. So the hub keeps its copy, reads unknown, and says what the two choices are.

No design can both show verdicts while cut off and keep them if that side is then destroyed: the other side cannot tell a zone that decided something from one that did not.

## What a hub asks the zones for

Sizes are not in the ledger. The first design asked a zone for the sizes of each page's attacks, so every list and every controller's poll crossed an ocean.
Now one sampler for each zone reads them all while anybody asks, and `/v1/growth` is the server's own log, fed from those samples.

A slot that every server of a zone has lost would stop an empty hub for good. The zone answers 410 there, and the hub fetches the holes and a checkpoint. It mends damage on its own disk from the zone, by the chain of hashes.

## What the checks found

| check | found |
|---|---|
| Random faults in virtual time | A status with a `seq` and no `alarm_open`. A zone's server that replayed a whole rebuilt ledger to a hub's reader. A hub with a fast clock whose leases all ran out, after a new stream's first statuses came late: it now takes the zone's time from its reads |
| Real processes | Damage on a hub's disk made it panic, since the zones share counters |
| Reading | With unequal copies of a cut-off zone at the two hubs, a controller fetched snapshots for ever, and had no zone's attacks current |

After those, 1,000 seeds held, with 2.4 million verdicts read and 927 zones rebuilt. The model's zones use the real feeds and shipments, but their logs are scripted, and it has no HTTP and no real disk.

## Across continents

`lab.blackbox.continents` put sites 8 to 15 ms apart on continents 80, 160 and 220 ms apart, and killed a member at each onset. The table has milliseconds from onset to a reader, for 40 floods on each continent.

| reader | median | slowest |
|---|---|---|
| Of a zone, with no delay at all | 104 to 110 | 174 |
| Of a zone | 140 | 217 |
| Of the hubs, in Europe: floods in Europe, America and Asia | 141, 179, 217 | 190, 249, 300 |
| The same, with 10% of the packets between continents lost | 135, 166, 213 | 222, 243, 261 |
| Of one ledger with a member on each continent | 396 to 444 | 763 |

So a zone costs about 35 ms, and a hub adds the way there and nothing that shows. No reader missed or repeated a verdict.
This was a test build with 24 routers and no liar, and the four runs had two cores each at the same time. It is too few floods for a p99, and the slowest were above 160 ms even with no delay.

Those figures are from before runs replaced the claims. The same four runs afterwards read unknown 30 to 68% of the time, on a machine with a load of 130.
The same binary, alone on eight quiet cores with its data in memory, read unknown 0.00% of the time in 40 rounds, with medians of 122 to 124 ms and no flood over 152 ms. So the cause was that machine's cores or disk, and not the kills.

The script now plays the drill's routers at nine sites, a quarter of them lying. With 400 routers on eight cores:

| layout | floods | slowest reader of the continent: median, most | slower hub, less half its round trip |
|---|---|---|---|
| Zones, with no delay | 36 | 80, 91 ms | 76, 92 |
| Zones | 36 | 104, 147 | 100, 141 |
| Zones, with 10% loss between them | 36 | 98, 132 | 96, 129 |
| One ledger | 12 | 328, 639 | |
| One ledger, with 10% loss | 12 | 349, 772 | |

With 2,500 routers on eight cores, and the data in memory, the first three rows were 89 and 157 ms, 130 and 165, and 115 and 198 in the zone, each over 18 floods. That took up to seven cores.
With 10,000 routers the eight cores were full: alarms took 4 to 12 s, some floods were not named before the run ended, and regions read unknown a third of the time or more.

## A reader of hubs and of a zone

A hub's `ledger` is a hash, so the clients took a zone's own server for a restored ledger, and forgot what they had seen. A ledger for each region would have added 45 bytes to each status.
A hub now lists its zones' ledgers once. A reader follows any server whose ledgers are among those that it knows, and a wider set forgets nothing. That also carries a reader through a split, and through a new zone.
Controllers keep the old rule, because they compare the ids of orders, and those differ.

## Dates after a rebuild

An independent test, run by a model, found a flood dated 16 s late after a rebuild. That was the claims: its script reproduces it on those alone. On runs the same script showed the opposite fault, in two seeds of two.
A flood that ended during the cut was dated 5 s early, since its collectors had dropped its run once the lost ledger had it. An outbox now keeps its last settled runs in memory, and sends them again to a new ledger.
The fold needed no new rule, because it already takes a run twice. It also brings back the floods that began and ended in the lost slots.

## A token during a cut

| option | |
|---|---|
| Number each token's digests, so that "not yet added" differs from "removed" | One zone's administrator could then let anybody read all zones |
| Excuse only a zone that is out of reach | The token would stop working when the zone returns |
| **`apply` leaves the missed zone's tokens with the hubs** | It needs an administrator of every zone, and counts until that zone's next revision |

## A simulated cluster as a zone

The hubs' own simulation scripts its zones, so it could not show what real servers publish during an election, a clock's jump or a change of members. In one test the first zone is now a whole cluster of the simulator,
which the hubs only observe. Over 1,000 seeds, readers checked some 13,000 of those clusters' verdicts, and the hubs broke no promise. The two failures were the test's own: it assumed three servers, and regions that no revision changes.
Three whole clusters would have tripled the cost for nothing, since zones exchange no message.
