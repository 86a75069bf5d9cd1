# What an owner may claim

It came together with [a stale owner's yielding](a-stale-owner-yields.md), which rests on it.

## The problem

An owner makes three claims beside its runs: that they go on, that it has watched some time, and that its cell is calm. An independent tester broke each one. [A slow twin's floods outlasted their ends](bugs/a-slow-twin-recorded-a-campaign-twice.md), [watched time was a second opinion](bugs/a-quick-restart-was-listed-as-unwatched.md), and [calm came from a sender that dropped the flood](bugs/a-deaf-twin-hid-a-new-customers-flood.md). No claim said what it rested on.

## Decisions

The rejected options were argued, and not built.

**Runs go on until the next turn that is due.** The outbox is given that time, and not the time of the last turn. So a tracker that keeps up changes nothing, and one that stops needs to say nothing more. One time stands for all of a tracker's floods. A time for each run would be exact, but every turn would then touch the outbox. The price is that one overdue thin flood holds back the heartbeats of all. A new run is dated by its own confirmation, so its alarm does not wait.

**Watched time is the tracker's coverage,** in slices of 100 ms, once no older rise waits and no run is held back. It lags behind flow caches. Two readers had used its end as a sign of life: the fold, and the list of gaps that still last. Each piece therefore also says when it was weighed, and they go by that. Without it, every NetFlow cell would have listed an open gap all the time.

**Each piece names the owner's version, and the fold cuts it.** The other way was for an owner to judge itself by its receipts. But an owner that is cut off from the servers is right to count that time if nothing changed, and only the fold knows. Pieces under 250 ms are joined, and claim only what both do.

**A stale sender is no silent one.** The shortest fix was to give its marks a share of zero, which would have changed twins with no further code. But the tracker ignores samples in time that was not heard, so a cell's only sender would have named no flood on any prefix.

**Only a version that protects more makes a sender stale.** Otherwise each row of expected traffic would blank a region whose sender is cut off one way. A judge that has just started presumes that its first version is one. With version numbers alone, that left the simulator's regions unknown for good: its senders take no revision, and a judge restarted after one that had only removed a server. So senders also name their list's digest, and one with the latest list is never stale.

**A list takes as long as its pieces keep coming.** At first every sender had 2 s. But a list of 600 KB takes 7 s at the budget of a large fleet, and two tests of real processes rightly refused a region that read unknown after each such revision. A judge cannot work out that time, since it knows neither the patch that a sender needs nor the loss on its way. So the sender says that it is fetching, for 2 s after each round of questions of which most were answered. Its calm counts meanwhile, as in 0.8.0. Its time is still listed as unwatched, and a twin that has the list is still read first.

**A watch names the routers that it left out,** by their count and a digest, and the fold holds that against the ledger's maintenance. The number of the schedule would have been shorter, but a window ends with no new number. Routers that were left out while in service count as missed.

## What held it back

It took three tries. Each was stopped by a test or an independent tester:

- The simulator failed on seed 437. We suspected the ledger, but [the simulator was wrong](bugs/a-narrow-link-outlasted-its-fault.md).
- [A judge that is behind on repeats](bugs/a-judge-behind-on-repeats-held-ends.md) delayed ends.
- Long prefix lists left regions unknown, as above.
- [A twin that had missed the end of a maintenance](bugs/a-collector-missed-the-end-of-a-maintenance.md) overruled the twin that saw a flood.

## Cost

`rig evaluate` played 50 routers into one collector and three servers for 40 s, once calm and once with 1,000 floods of 35 s. The figures are of the whole process, with its generator, and the later builds have the yielding and the fixes that came with it. Both builds named the same share of floods, all of them, with the same median delay.

| | before | after |
|---|---|---|
| Calm, instructions | 16.08 billion | 16.13 billion (+0.3%) |
| What the floods add, instructions | 25.35 billion | 25.39 billion (+0.2%) |
| Calm, CPU seconds in three runs in turn | 4.8, 5.7, 5.7 | 5.4, 5.8, 5.6 |
| With floods, the same | 17.0, 18.2, 19.4 | 18.2, 19.4, 19.9 |

The machine was busy, and the times rose from run to run. The later build always ran second, so its 3 to 7% more with floods may be that drift, but this was not settled.

- A cell with more than f silent routers is now unwatched. Before, it took half of them.
- Each mark takes 4 to 6 more bytes, and so does a link page's head. Its reserved room went from 40 to 48 bytes.
- A restart replays a hole that is up to a second shorter than before, since the saved watch ends before the saved mark.
- A server that owns only guards now sends a heartbeat each minute.

## Left open

- While a long list is on its way, a flood on one of its new prefixes reads clear. That time is listed as unwatched.
- Whole links have no watch of their own. Time in which victims were weighed and links were not is still listed as watched.
- A sender that lacks only the removal of an expected row is not stale, so the only collector of a whole cell goes on excusing that traffic until it hears.
- Of 480 scenes in which all senders crash in an outage of the servers, one still lost 1.9 s of a flood just after their return, which was not listed.
