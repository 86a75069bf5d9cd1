# Zones converge with no person

In 0.7.0 a hub sent each order or change once. A release that missed a zone left its blackhole there until someone sent it again. Eight known issues had that cause: each was a way in which the resend, or the lack of one, went wrong. The reason given was that a blackhole which waited at a hub could arrive after its release. Ranks had since removed that danger.

## Compare copies, and keep no queue

| option | why not, or why |
|---|---|
| A durable queue at the hub | It dies with the hub's disk, needs the caller's token for later, and knows nothing of a zone that is added or restored |
| Zones talk to each other | New links and certificates between all continents, for what the hubs already see |
| **Each hub compares its copies** | No state. A new zone, a restored zone and a missed order are one case, so `pass_to_new_zone` and the three ways of moving a window went |

These were argued, not built.

## Who vouches

A hub's token must not be able to make an order, so the zone that has one signs it.

| key | why not, or why |
|---|---|
| One derived from the `admin` token, which all zones' servers have | It needs no step at the upgrade. But hubs see that token, and it stays in the servers' files after it is revoked |
| A new secret in the servers' files | Every server needs a new file, and the secret its own rotation |
| **Ed25519 from each zone's fleet secret, with the public keys in the others' `cluster.toml`** | No server's file changes, and the existing rotation covers it. It costs one `init --update` and `apply` at the upgrade |

A zone signs only orders that have a hub's stamp, after a confirmed read. A route that has ended there is signed as expired. A signature is good for five minutes, so a hub cannot save one up.

## Which orders

"All that the zone lacks" never ends: zones drop old orders at different times, and would hand them back and forth. So a zone is owed only an order that still stands, or that changes one which stands there or is owed too. Endings go first and then the newest, so no route begins only to be ended.

- **A wrong guess.** The first version held a release against the source's copy of an owed route. That copy already had the release's mark, so the release seemed needless, and came a round later. For a second the new zone diverted a released piece. The model had passed, since it asked only for the end state. A test with a new zone showed it, and the model now demands that one round is whole.
- **Zones forgot a release after 4,000 orders,** and a stale blackhole would then have spread. They now keep 4,000 more endings from hubs, and nothing older than that spreads. This needed a new kind of entry: the old rule must stay for old entries, or two servers that replay from different checkpoints would keep different orders.
- **One order with two stamps,** from a resend under a program's own key, cannot be given its first rank afterwards: it may have ended others, and marks are never taken back. It is forwarded as a repeat, so all zones agree that it was given twice. An issued key avoids the case.

## Rows

Each write has a stamp, and the highest wins. The writes that came through a hub are also in a table of their own, with the guards of all zones. Even zones have equal tables, so comparing a million rows costs a comparison of digests. The table of versions could not serve, since each zone counts its own.

**A stamp from the hub's clock alone would have brought back the loss that bases cure.** A request is held up, its client gives up and changes the row at a zone that is cut off, and the request then reaches a hub. The zones in reach know nothing newer than its base, and forwarding would carry it over the later change. So a change that some zone could not check ranks just above the writes that its base covers. Stamps have 20 random bits, since two such changes would otherwise tie.

A router cannot be forwarded to its home, since no other zone has its row. So a move is made in the new zone first, and only removals are forwarded.

**A new zone's first roster has no stamps,** so any old removal outranked it, and took its router within seconds. Reading showed that. A zone now speaks of routers only to zones that its revision names, and drops what it has to say when it learns of a new one.

**Two moves that crossed both failed** in the second step, each on the other's write, and their clients then crossed again: a test took 41 s. That step now goes by stamps alone, since the first has checked the base, and the test takes 13 s.

A revision's rows are not forwarded. A zone's file lacks the other zones' guards, and the rows would then conflict with the `apply` that must follow anyway.

Ranges of numbers hold only while a hub reaches neither some zone nor another hub. Always enforcing them would renumber every provisioning system, and forbid moves.

## Maintenance

The first plan was to mirror the windows of a router's home. A router that moved just after a cut would then have made a stale window the truth. So each write has a stamp from its own zone, and all spread.

## Checks

- `lab/hubs/tests/hub/forwarded_orders.rs` holds three zones against one ledger, where each order may reach only one zone and any message may come late.
- `tests/zones/convergence.rs` does the same on real processes, with rows, routers and maintenance. It passed 32 fresh histories with some 4,200 tries. The machine was overloaded, so only one try in seven was acknowledged. With wrong keys in every zone it fails. It looks only once all is healed, so it cannot see a route that is wrong for a moment.
- A deployment of 0.7.0 with a missed release got it by the changelog's steps. Its hubs served their old copies before any server was up. Forwarding went on through a rotation.
- A zone that had missed 60,000 rows had them, with its own guards, some 5 s after its start. If a large change takes a zone over 2 s, the hubs also forward it, which doubles that zone's work.

**A regression.** Every revision at first raised the highest stamp, so its digest no longer followed from its file, and a restore from a backup with no configuration refused the right file.

## What did not help: a hub's cost for each order

With 1,500 to 9,000 orders, a hub took 15 to 30 ms of CPU for each further one, before forwarding and in a release build. It now joins only the orders that stand, and the others on demand. In an unoptimised build, one run each, that gave 20 against 17 ms for the first 1,500 orders, and 36 against 45 ms for the next. That is within the noise, and no release build was timed. Each change still copies all of a zone's orders, and all that stand. A cure must reuse the last list.
