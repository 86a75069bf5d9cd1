# Across sites: where the round trips go

**Problem.** Three sites, a, b and c, have a server each, with round trips of 20 (a to b), 45 (a to c) and 60 ms. The 41 readers are at a, whose server is dead. With 0, 2 and 10%
lost each way, the slowest of 72 alarms took 421, 478 and 808 ms. The targets were 190, 280 and 400.

**Method.** `lab/scenarios/hosts/three-sites.toml` on four VMs of 4 cores: one at each site with its server and a third of the 10,000 vantages, and one for the readers. Clocks were set before each run.
Each figure is one run of 72 floods, which come in simultaneous pairs. A listener on each server's host noted when that server showed each verdict, and in which slot.
A third of the readers follow only c, the far server, and the dead one.

On this layout ccda907 gave a median of 241 ms and at most 335 with no loss. We could not compare 0.3.0: its 376,000 datagrams a second overloaded these hosts, and it gave 232 and 1,040.

## The floor

| leg, with a dead | ms | why |
|---|---|---|
| Detection | 72 | Measured on one machine |
| Report to the judge that proposes | 0 to 30 | The vantages' site decides |
| Commit, until the proposer knows | 60 | Its promise crosses, and the other's vote comes back |
| until the other knows | 30 | The proposer's vote crosses |
| Verdict to the reader | 10 from b, 22 from c | |
| Syncs, and a wait to hear a peer after voting | 5 to 10 | Measured: slots follow each other 64 to 75 ms apart |

So one flood in an idle log reaches the slowest reader in 160 to 220 ms, by who proposes. Those that found the log idle took 171 to 209 ms before amendments.
**190 is inside that range, so no tuning can make it the worst of 72.** Judges' news already went straight to every member, and every server already counted the votes itself.

The rest was **waiting for the slot in flight**: 52 of 72 verdicts came within 130 ms of the slot before, and 30 of those behind their own twin. That costs 60 to 70 ms, which 0.3.0's log for each region did not.

## Commits

A throwaway model of the ballots chose what to build. It gives the ms from detection to the slowest reader, for pairs up to 25 ms apart.

| model | one dead: p50, p99 | all up |
|---|---|---|
| as it was: of crossing ballots, more begins win, and then the hash | 149, 204 | 55, 88 |
| **then the earlier one** | 147, 194 | 48, 83 |
| and wait 15 ms for a twin before proposing | 142, 208 | 60, 106 |
| **or replace a ballot that can have no vote yet** | 145, 177 | unchanged |
| the same, even with all three at work | | 53, 112 |
| a log for each region, and the earlier wins | 118, 128 | 45, 47 |

On the machines, with one dead; builds differ between the two halves:

| | loss | median | slowest |
|---|---|---|---|
| the hash breaks ties | 2% | 214, 228 | 326, 315 |
| the earlier wins | 2% | 227, 218 | 292, 297 |
| and each voter may replace a ballot once | 2% | 247, 236 | 284, 270 |
| the earlier wins | none | 215, 229 | 286, 287 |
| **and one amendment in a slot** | none | 215, 215 | 265, 223 |

The first try cost the median 20 ms, because the victim's name comes 15 ms after a nameless alarm, so both voters had something to add, in turn. Putting the amendment in round 2 allows only one, and needs no
state. It is a trade: while a member is dead, a flood that would have had the slot to itself comes 30 ms later, and the one behind it 40 sooner. It only chooses which ballot to promise, so safety does not rest on it.
A begin that misses the amendment now waits behind a longer slot: those are the runs' worst, at 270 to 312 ms.

Not built:

- **A commit in one crossing** needs an owner who may vote without promises. `OwnedBallot` shows that unsafe in its simple form, where disks are not trusted. And it gains little here: the report must reach the owner, and
  the owner still needs a round trip for each slot. We reckon 166 ms for the model's 177.
- **Two slots in flight** would give the model's last row, which is 50 ms at p99, and about 200 ms in all. It changes what a voter stores, and how it recovers.

## Readers

With a tenth lost, the servers showed their verdicts about as soon as with none. [All the rest was TCP](links-between-servers.md), between a server and its readers.

| option | |
|---|---|
| Several connections | Not built. If a quarter of events are held up on each, it takes six for the slowest of 41 readers to miss none in a run (calculated) |
| A QUIC stream | Not built. It too repairs a loss only after a round trip, so it keeps the tail. Its datagrams would need our own repeats on top, and [its window replaced](links-between-servers.md) |
| A stream of datagrams in TCP's place | Not built. It needs TCP as a fallback anyway, and so two modes and a handover |
| **Copies of TCP's bytes in datagrams** | `crates/copies`. The reader merges by offset, before the parser. So the stream has one order and one cursor, whatever is lost or blocked |

Both kinds of reader followed the same run, with a tenth lost and one server dead:

| | TCP alone: median, slowest, availability | with copies |
|---|---|---|
| first build | 460, 1,109 ms, 98.5% | 248, 334 ms, 99.77% |
| as shipped, under BBR, two runs | 350, 783, 99.4%; 335, 930, 98.5% | 223, 276; 222, 312; both 99.98% |
| as shipped, under Cubic | 428, 1,272, 90.9% | 221, 243, 99.98% |

The 99.77% was ours: a verdict and its status fell in different datagrams, and between the two a reader shows unknown. The reader now hands on only whole chunks.
Readers under 5 ms away get no copies, since a thousand of them would cost a server over twice as much (argued).

**TCP still sets the pace.** The server writes only as fast as the socket takes, so a connection that stands still for some seconds stops the copies too. That bounds them as congestion control would.
We did not try them behind a link that a flood fills.

### Plain clients

A browser cannot take datagrams, and no socket option resends before a round trip has passed. But TCP sees a loss sooner if something follows it. Fourteen connections for each setting followed c
in the same two runs, with a tenth lost. The figures are the delay beyond the promptest connection.

| after a verdict | BBR: median at the slowest; p99 at each | Cubic |
|---|---|---|
| nothing | 203, 234; 339, 463 ms | 332, 303; 610, 984 ms |
| nothing, and a least timeout of 5 ms | 225, 192; 492, 344 | 234, 221; 394, 539 |
| a comment every 3 ms, for 7 | 149, 153; 265, 273 | 312, 266; 649, 870 |
| **a comment every 12 ms, for 150** | **114, 114; 186, 200** | 317, 1,072; 863, and over 9 s |
| one every 20 ms, after statuses too | 112, 121; 176, 189 | 1,496, 300; 14 s, 900 |

So the server asks for BBR on a distant connection, and sends ten comments 15 ms apart only if it gets it. The shorter timeout helps under Cubic, but [resends needlessly on healthy links](overload.md#readers-behind-a-lossy-link).
Plain clients still miss the targets under loss with a server dead. With all three up they meet them.

## Where it ended

The release, on four fresh VMs, with one dead, gave 272 and 274 ms at worst with no loss, 279 and 240 with 2%, and 280 with 10%. So loss hardly matters now, and the first target is missed by 80 ms.
Plain clients got 871 and 1,565 ms with a tenth lost, so the comments better the median, but not reliably the worst.

## A key for each connection

Found on the way: a server that is restored with its memory went on sealing its peers' datagrams with numbers that it had used. Each dial now draws a key. Our first version used it as soon as the dial
returned. But the two greetings cross, and under loss a link is dialled again now and then, so ours might not have arrived. The key is now used from the peer's first heartbeat.
