# Missed time is a debt

This is the owners' side of [an end that restates its attack](an-end-restates-its-attack.md).

## The problem

An owner in a server replayed what it had missed, but only as a favour. It skipped holes under a second, gave up on a ring that came more slowly than real time, stopped 3.5 s after the gap, and trusted a file that was written before the ledger had the floods. An independent tester lost floods through each of those, with one ordinary fault. And a replay held every live run back for 3 to 30 s.

## The rule

A sender's outage is owed from its first moment, until the ledger has the runs of that time. It is paid by a replay, or by another owner's books. What no ring holds is written off, and since nobody claims to have watched it, it is listed as unwatched.

| question | chosen | rejected, by argument unless a figure is given |
|---|---|---|
| What is an outage? | Records are missing after a silence of over 0.5 s, even if repeats fill it. A shorter hole counts if it came alone and most routers have one | Every hole. At 1% loss a lone vantage with a small budget gives one up every few seconds, so a large cell would replay for ever |
| Scattered loss | It only lowers coverage. A sender with holes before 40% of its pages is not asked | The test that acks use. Repeats after an outage pass it for a moment |
| In which order? | The shortest urgent gap first, and each from its start | The newest minute first. That judges it by baselines from before the outage, and cannot learn what grew |
| Patience | A ring may come 8 times more slowly than it was written | Pages against the budget. Built first: a judge that believed in a larger budget than the sender had gave it up in each flood |
| The sender's budget | While over f routers are replayed, new records get a half, and an answer waits for four pages at most | Thinning only for pages that were sent. Built first: a full budget sent none, so nothing was thinned |
| Round trips | One question asks for a second's worth of pages, and is repeated later while answers come twice | A question every 20 ms from the same place. With a round trip of 200 ms, each page came three times |
| After a restore | Books name their ledger. With another ledger, or none, the debt starts at the ledger's last watched time | All the ledger's gaps, at each start. Old floods would be judged by today's baselines, and recorded twice |
| The configuration | The server's earlier versions, with their rosters. A replay ends where the roster changed | A history of its own in each owner, which a restart would lose |

Books are drafted each second, and saved only once the server says that the ledger has every run from before the draft.

## What the tests taught

- **Deleting the holds ended attacks too early.** The live owner hears calm after the gap, and the victim's next flood then forces an end at the gap's start. So a run whose calm follows owed time is told as unheard until that is paid. No alarm waits for that.
- **Senders with small budgets return over 60 ms apart.** A replay began with three of eight, took a minute, and was then played again. It now waits a second for the others, and starts again if over f more return.
- **A sender that is behind looks lossy.** It gives up its oldest records, page after page. And one that is over a second behind loses no record, yet its owner is deaf to it. Both are owed until they have caught up.
- **Behind flow caches the live owner also misses the floods of a timeout after a gap,** in 3 of 9 fresh stories with caches. The ledger had handed the victim's last flood over, and [an adopted track looks only ahead](bugs/an-adopted-track-dated-a-cached-flood-late.md). A replay covers that time too, so such a flood is recorded, but only once it has ended.

## Cost

- A replay of senders that fill their budgets runs at about 0.6 times real time, and they thin their new samples by a third meanwhile.
- Each silence of over 0.5 s with lost records costs a replay of at least 12 s of samples. Ends near it wait for that.
- A replay follows the present for 2 to 3 s after its gap, or for twice a cache's timeout, so the last floods of an outage are recorded that much later.
- Nothing changed for each sample. Each page costs a few more comparisons, and each group drafts its books once a second.

The owners lost six timers: the three holds, the least gap that was skipped, and the judge's two for its own outage. The relay lost the shortest hole and the fixed lead-out, and gained one time and three shares or bounds.

## Left open

- A service that grows while all owners are away is still named when they return. The replay learns it in order and teaches the live tracker, so that attack now ends within seconds. It stays open if the replay takes longer than the outage did, since those baselines would be too old.
- A live owner that misses an onset can date a widening carpet up to a second early. The holds had let the replay date it, and an end moves a start only back.
- Behind flow caches, a flood in which a replay stops can be shown as ended about a minute late, with its true dates. This was seen after a restore.
- Of the 72 fresh stories from seed 9 to 80, five broke the property. Three [lost the start of a flood](bugs/a-replays-earlier-start-was-dropped.md), which is fixed. Seeds 62 and 78 listed time as unwatched after [one peak of thinning](bugs/one-peak-of-thinning-blinded-a-busy-cell.md), which is fixed too.
- The property was wrong for seed 80: it asked for time whose exports a paused sender's full sockets had dropped. The rig now records when that happens, and only those times may be listed.
- A gap of f routers or fewer is not replayed while its senders have no spare budget at all.
- The floods of routers that change cell while their senders are cut off are listed as unwatched, and not replayed. If the new cell has other judges, that time can still go unlisted.
