# Collectors that follow a revision

The code is `crates/collector/src/daemon/{follow,fetch,kept,revision}.rs`, `crates/server/src/ingest/{parts,judges}.rs`, `crates/daemon/src/parts.rs` and
`crates/victims/src/intake/revise.rs`. The tests are `tests/runbooks/{routers,maintenance}.rs`.

**Problem.** In 0.3.0, adding ten routers took 23 files and three restarts. [`apply`](apply.md) cured the servers' half, and showed the other: a judge that moved heard nothing
until every sender had a new file, so five members did not really bear two failures.

## How a part travels

These were argued, not built both ways.

| question | chosen | instead of | why |
|---|---|---|---|
| Over what? | The report port, by UDP | The API, or TCP on a port of its own | Every sender already has that path and a key for it, 0.3.0's too. The API needs a firewall rule, a URL and an authority, and the authority itself must rotate. |
| Who starts it? | The sender asks | A revision number in each note | A sender whose judges have all moved gets no notes. Asking one judge at a time adds a thirtieth to its link pages (calculated). |
| Who answers? | Any server, for any sender | Its judges | So the old judges can name the new. A sender also remembers former judges, so a revision that points at a firewall can be taken back, and it knows [the other servers](bugs/senders-without-judges.md). |
| In what form? | The text of its file, with the prefix list apart | A binary delta | One parser, and one issuer for `init` and the servers. The list is most of a large part, and seldom changes. |
| Against reflection | Pad each question to its answer | Check its stamp | A replay then gains nothing, and a sender with a wrong clock can still be reconfigured. |

A number does not name a revision across a restore, so a sender [compares the texts' digests](bugs/collector-on-a-lost-revision.md) too.

## Swapping it in

My first plan was to save the normals and build the cells anew, as a restart does. But a restart is covered by the router's other collector, and a revision reaches both at once.
The counters that say a quiet key has always been quiet are not saved, so both would have been cold for 16 s. So a tracker is changed in place: its routers are renumbered, and each key's
owner is looked up again. Decoders and links move with their routers, across cells too. The receive path takes one more read lock for each batch, and nothing for each datagram.

Each mechanism was switched off alone, with real processes on loopback:

| mechanism | without it | with it |
|---|---|---|
| A new router is not missed before its first vote | Ten routers that did not export yet, added to six, made the region unknown | Never unknown |
| A key of a newly listed prefix starts with no normal | A busy host in the new prefix was called an attack: it had never been counted, so it looked quiet until then | No false alarm |
| Replaced judges work on for 2 s | A flood that began as all three judges moved was named after 137 to 202 ms | 136 to 160 ms |

I expected more of the last. The six runs each way hardly differ, since that flood takes about 130 ms to confirm in any case, and a collector asks every 250 ms. It stays because nothing else covers
a slower fetch, and because a new judge has none of the claims that the old one held. A changed list of 200,000 prefixes takes 2.3 to 2.6 s to arrive, so a sender [takes the new judges first](bugs/judges-move-behind-a-long-list.md).
[collector.md](../docs/collector.md#following-the-cluster) has the times. They were taken with no traffic, so a full tracker's longer pause is not measured.

**Left open.** A cell of wholly new routers makes its region unknown until they have learned. Leaving such a cell out of the status would call a region clear on no evidence for part of it.
Nor can they learn ahead of the revision: a collector that kept baselines for routers that it does not know would keep them for any forged address. And a link with no baseline cannot be called calm, since a flood may be all of its traffic.
So that unknown is the true answer, and lasts as long as the learning. `known_bug_a_cell_of_new_routers_makes_its_region_unknown_until_they_have_learned` shows it.

## Maintenance

It is an entry in the log, and not a revision: the command has no folder, and a revision from elsewhere would collide with the folder's next. Each change is a whole schedule with the next
number. With a separate entry for each start and end, a start that was proposed late would undo its own end.

f stays that of the whole group, since the liars may all be among those that remain. A collector's finding cannot be taken apart at the judge, so collectors
[leave those routers out themselves](bugs/maintenance-counted.md).
A cell with f or fewer routers left could only read unknown, so that is refused.
