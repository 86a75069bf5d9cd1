# One configuration, kept by the ledger

## The problem

A carrier changes its customers all day. In 0.5.0 every change rewrote `cluster.toml` and shipped all of it. A review, made by a model, measured one prefix added to a million: 12.7 CPU seconds, 1.3 GB, and 20 MB for each collector.
The same review counted about ten copies of the configuration, and traced 11 known faults to a daemon that acted on the wrong one.

## The design

- **The log numbers versions.** An entry holds the digest of a small manifest, who asked, and a summary. The folder's `revision` stays, since the manual's steps use it, but the API never takes a number from it.
- **Tables are chunks, named by their hashes.** A row's own key decides where a chunk begins, so equal tables have equal chunks. A majority has the new chunks on disk before the log names them.
- **Any server drafts.** Of two drafts for one number the log takes one, and the loser drafts again. Up to 16 waiting requests share a version. A server that has lost asks the others to pause, or a large `apply` would lose to small changes for ever.
- **`apply` merges three ways:** the folder, its base, and what is in force.
- **A server judges only by a version of the ledger.** It needs its own file and `seeds.toml`, which has no router, prefix or named token.
- **Collectors and controllers fetch patches** of the prefix list, from the digest of the list that they have.

How members change is untouched, and this work changed no line of `crates/ledger`. So there was nothing new to model-check. The note beside a server's file still keeps retired members out.

## Measured

`python3 -m lab.blackbox.provisioning` runs three servers and two collectors on loopback, with a million prefixes, 20,000 customers, 24 routers and one open attack. It makes 400 changes in 40 s, at each server in turn.
These are builds at opt-level 2, on four cores of a shared machine unless a row says eight. "Runs" is the new tracker, and "claims" that of 0.5.0. Times are milliseconds from the request. No run disturbed the attack.

| step | pipeline | durable, p50 / p99 | at both collectors, p50 / p99 / most | unknown, of about 3,500 readings |
|---|---|---|---|---|
| as first built | claims | 39 / 893 | 4,908 / 9,390 / 9,991 | 8 |
| collectors compare only changed rows | claims | 39 / 285 | 7,376 / 19,159 / 19,559 | 0 |
| | runs | 31 / 338 | 5,834 / 8,742 / 9,099 | 1 |
| servers remember every list | claims | 43 / 159 | 812 / 1,169 / 1,260 | 0 |
| | runs | 32 / 64 | 241 / 489 / 524 | 0 |
| the roster is not checked again; three runs | claims | 46 / 261 | 785 / 1,091 / 1,176 | 5 |
| | claims | 40 / 279 | 756 / 1,177 / 1,496 | 4 |
| | claims | 44 / 360 | 800 / 1,438 / 1,773 | 1 |
| the same, on eight cores | claims | 35 / 3,967 | 800 / 4,572 / 4,976 | 0 |

With 10,000 more routers on the roster, all silent and all at those two collectors:

| step | pipeline | durable | at both collectors | unknown | one server's CPU seconds |
|---|---|---|---|---|---|
| servers remember every list | claims | 1,147 / 6,046 | 2,316 / 6,951 / 7,551 | 3 | 21 |
| the same, on eight cores | claims | 75 / 274 | 860 / 1,204 / 1,356 | 0 | 31 |
| | runs | 68 / 130 | 326 / 989 / 1,322 | 3 | 31 |
| the roster is not checked again, on eight cores | claims | 45 / 116 | 785 / 1,132 / 1,390 | 0 | 25 |
| | runs | 42 / 143 | 294 / 1,946 / 2,346 | 2 | 25 |

The stall of 4 s in one run was not traced. A probe beside the next three runs saw no sync over 49 ms, and they had no stall either. Four cores are too few for five daemons with that roster.

The unknown readings all came from the attacked region, and also come without changes. With two changes in 80 s, claims gave 0 and 9, and runs gave 6. For runs, the alarm's lease rested on sizes that came once a second. For claims the cause is not known.

A collector with claims still flattens the whole list for each version that it takes. Under this stream that costs one core and up to a gigabyte. With runs it costs a sixth of a core and 290 MB.
The folder's commands still read all of `cluster.toml`: about 4 s for `token add`, 2.5 s for its `apply`, and 4 s for `export`.

## Wrong guesses

**That collectors were slow because they walked both lists.** They did, under the lock, in every cell. Mending that changed nothing in the lag. The new tracker, which has no such walk, was just as late, and that gave the cause away.
A server remembered a list only once a sender had asked about it. A collector asks its judges in turn, so the next judge had never heard of the list that the last one gave, and sent the whole million again.
Now a server notes every list that it runs. It may still skip one, so a collector asks its other judges before it accepts a whole list.

**That a server could tell from the newest version whether its draft had won.** If another version followed at once, it drafted the change again. It now remembers the last digests. This was found by reading, and has no test.

**That moving judges left no gap** (see [an earlier bug](bugs/second-revision-ends-the-grace.md)). Ten copies of `every_judge_moves_at_once...` ran beside eight busy loops on two cores, 40 runs in all. Five read "no judge heard" or "too few heard" 1.3 to 1.4 s after the move.
A collector left its old judges at once, but a new judge has 2 s to take the revision. Collectors now report to both for 2 s, and none of 40 runs failed in that way.
Under that load 13 still fail, against 15 before. Either a server's main thread gets no time for 950 ms, or a region reads "not recorded yet" once, as its attacks end.

**That the node's way to run ahead of the ledger was dead code.** No server uses it, but the simulator's newcomers do. Two attempts to model them as real servers left one unready in seed 409, so it stayed. The simulator's links went by the topology that a server judges by, where a real guest's go by its own file. With that mended, it could go.

## Bugs that went

- A server with an empty disk, an undated saved revision or missing secrets judged by its own file.
- A collector kept its file's judges when a restore reused a revision's number. It now reports to those in force too. Replacing them would cut off a file that was edited for a NAT.
- A renamed cell lost its lease, and waited for the prefix list.
- `apply` took a server's name to stand for the address that it had bound.
- A server that missed a revocation kept that token's reports. Refusing every report without a quorum was rejected, since it would show all controllers as down in just such an outage.
- A restore brought back revoked tokens without a word. It lists them, and a later `cluster.toml` overrides them.

## The last open parts

All figures here are with runs, on eight cores, from the same script. The unknown readings of an attacked region went with the old pipeline.

| | before | after |
|---|---|---|
| ten changes a second: at both collectors, p50 / p99 / most | 241 / 1,274 / 1,574 ms | 207 / 347 / 560 ms |
| unknown readings | 0 of 3,348 | 0 of 3,411 |
| `token add`, and its `apply` | 3.6 s and 1.7 s | 0.2 s and 0.2 s |

Nothing in that work touched the path of a small change, so the first row shows only how runs differ. In the slower one, durability itself took up to 1.4 s, while other jobs were building on the same disk.
Two later runs shared their cores with other jobs, at a load of 110 on 32 cores. Their p99 was 1.6 s, and the slowest change took 2,003 and 2,054 ms, which misses the target. No reading was unknown, and a probe beside the second saw no sync over 18 ms.

**Senders' files hold only seeds.** The routers had stayed as a first cached copy, so that a collector could learn before any server answered. But that copy needed a test of whether it "did the work" of the ledger's part.
Now the work always comes from a server, and the file adds only addresses. The price is that a collector with an empty disk hears nothing until a server answers. One that has baselines and no routers must not overwrite them, so it saves what it read.

**Commands pass over a long list.** A token made `init` parse the list three times and write it twice.

| option | finding |
|---|---|
| The list in a file of its own | `cluster.toml` is what `PUT` takes and what founders start on, so it must stay whole |
| Parse once, or keep a binary copy | About a second at best, and still linear |
| A shortcut for tokens alone | Leaves a renamed cell waiting |
| Keep an outline: the hash of the list's text, its digest, and one row for each set of guards | Chosen. Placement and validation need only the guards, so every command that leaves the list alone runs its usual code |

**Routers move ahead of a long list.** Regrouping at once judged new cells by old ceilings, and gave a false attack. Holding back their runs would still have delayed real ones.
But only rows that change limits matter, and those are few. So a server notes a long change as two: first the rows that change the limits of addresses which are protected already, and then the rest. A collector regroups once it has the first.
One pass over the difference was not enough, since a row that is taken changes what the rows inside it inherit.

**A wholly new list.** I added that step to the script only to time it. It showed the region unknown for 11 s, which small changes never had.

| cause | cure | unknown readings that were left |
|---|---|---|
| as found | | 804 of 4,599 |
| My own search for rows that change limits looked up every row three times | It gives up after 20,000 | (it had made that 1,239) |
| A tracker takes 1.3 µs for each changed row, and three cells did so under the lock that readers wait for | The collector walks to the new list in steps of 5,000 rows. New rows go in from the inside out, and old ones leave from the outside in, so each address changes once | 27 of 6,786, with a comparison of tables that is a merge |
| The third server was cut off as soon as two held the version, and began to fetch it again | After a slow hand-out, the rest get as long again | 0 of 6,453 |

The new million then takes 45 s to be in force, against 16 s. A judge's own trackers, for lone vantages and split cells, still take a change whole.

**Servers invite silent collectors.** After a recovery on new hosts a collector knew nobody. Each judge now sends its address, sealed with the collector's key, to the port for routers of a collector that has not asked it for 5 s. The collector heeds that only while all its judges are silent.

**A company's certificate is tied to the fleet secret.** It names a host, and a member that missed a revision does not know the new hosts. Having leaving members sign their successors fails when those are dead.
A newcomer now shows a MAC of its own certificate under the fleet secret. That counts only if it claims a later revision, and the certificate names the host that it claims. So a retired server can pose as a moved one until the secret is rotated, but it could already forge every collector.

**One download at a time.** Each voter sent a new member its checkpoint, and each its configuration. The ledger asks again for whatever is lost, so the links now drop a request for slots while a large frame is arriving. No rule of the ledger changed, so there was nothing to model-check.
With 200,000 prefixes, a checkpoint of 2.5 MB and a link of 2 Mbit/s, `apply` took 62 s and 15.2 MB before, and takes 36 s and 8.9 MB (one run each). It now waits for as long as some server is downloading, which a member with a full disk is not.

**A draft's fate can be unknown.** Writing the missing test showed that a server which caught up from a checkpoint would take its draft for lost, and make the change again. It now answers 503.

**Old formats are in `crates/migrate`.** A crate above the daemons would have needed their private types made public, so it lies below them. It turns a controller's old facts into the JSON of the present ones, which gave the same state for all five stored files.
Two things cannot move there. Slots are hashed, so old kinds of entry stay in `record`. And two steps need the members to agree, so they are in `server/src/upgrade`.

## A late try undid a later change

An independent test, run by a model, sent "remove P" to a paused server, gave up, sent it to another, and then added P again. The first server resumed and removed P, in 9 of 10 tries.

| option | finding |
|---|---|
| A key that counts once, as orders have | Helps only clients that send one, and needs the recent keys in every checkpoint. Not built |
| Drop a request whose connection is closed | Chosen, as it needs nothing of the client. The kernel is asked after the base version is read, and a draft can follow no other version. It fails only if the request arrives and its close does not |
| `if_version` | Added for clients that want certainty. As the commands' default it would starve a large change behind small ones |

## What a review refused to call limits

**A server that lacks a version** read unknown everywhere after 2 s. The review proposed a digest of each region's roster. Less is enough: such a server already drops its own judges' calm and proposes nothing, so it needs only the right tokens and the right list of cells to pass on its peers' findings.
Each version now names the regions whose cells it changes. A new prefix or key touches none.

**A new member on a slow link** already filled the link, so only fewer bytes could help. Large errands are now deflated. With 200,000 scattered prefixes of 20,000 customers at 2 Mbit/s, `apply` took 29.2 s and 6.3 MB, and takes 9.5 s and 2.0 MB (one run each).

**A lone vantage** is invited as a collector is, if the roster has its address. Learning that from its reports would put up to two million addresses in each checkpoint, and would miss one that captures an interface and has no port.

**The voucher under a company's CA** was a MAC under the fleet secret. My argument that its holder could already forge every collector was beside the point: it could now also vote, which 0.5.0 did not allow.
The folder now signs the revision, the server and its host, with a key that no server has. A retired server's voucher is older than the revision that removed it, so it counts for nothing there.

**The members' agreement on an old ledger** is in `crates/migrate` after all, behind a trait for the store and a function that asks a peer.
What is left outside gives a decoded value to a crate's private types. The store's part is now one file, `backup/migration.rs`. The node's `folding/migration.rs` stays, since a region's move uses it too, and in `migrate` it would make the tracker depend on the fold.
