# What an owner may claim

This was built and tried together with [a stale owner's yielding](a-stale-owner-yields.md), and **neither is in the product**. The decisions and costs below are those of that trial.

## The problem

An owner makes three claims beside its runs: that they go on, that it has watched some time, and that its cell is calm. An independent tester broke each one. [A slow twin's floods outlasted their ends](bugs/a-slow-twin-recorded-a-campaign-twice.md), [watched time was a second opinion](bugs/a-quick-restart-was-listed-as-unwatched.md), and [calm came from a sender that dropped the flood](bugs/a-deaf-twin-hid-a-new-customers-flood.md). No claim said what it rested on.

## Why it is not in

On real processes, the trial cured each of the tester's scenes that was rerun, in one run each. The rig's earlier tests all passed. Two sweeps did not:

- [A judge that is behind on repeats](bugs/a-judge-behind-on-repeats-held-ends.md) still delayed an end beyond 3 s, on seed 27 of 64.
- The simulator failed on seed 437, where no member heard s4 for 3 s after all faults had ended. We first suspected the ledger. But the simulator charges a queued message at a narrow link's rate for all of its bytes, past the fault's end. With that mended the seed passes, and an independent reader agreed with the cause.

A second try had both of those settled, and was held back for these:

- Two tests of real processes failed in its full run, on a busy machine: `a_cell_that_is_renamed_never_reads_unknown` and `judges_that_move_are_reported_to_while_the_prefix_list_of_that_revision_is_on_its_way`. Both pass without it. They are not traced. The first guess is the rule that a sender with an old list supports no calm.
- An independent tester lost three floods of three that 0.8.0 records. A maintenance window ended during an outage of the servers, and one twin restarted. The other twin still ignored those routers, counted as current, and overruled it. So a watch must also name its maintenance schedule.
- A split cell of flow caches twice had an unwatched time with no end, where those of 0.8.0 end. That is not traced.

`experiments/owners-claims/trial.patch` has the code of that try, with the simulator's fix, for `git am` on 32bb3ab6. With the other changes to detection, a calm sample cost 1,118 to 1,268 ns in three runs, and 1,120 to 1,260 in 0.8.0.

## Decisions

The rejected options were argued, and not built.

**Runs go on until the next turn that is due.** The outbox is given that time, and not the time of the last turn. So a tracker that keeps up changes nothing, and one that stops needs to say nothing more. One time stands for all of a tracker's floods. A time for each run would be exact, but every turn would then touch the outbox. The price is that one overdue thin flood holds back the heartbeats of all. A new run is dated by its own confirmation, so its alarm does not wait.

**Watched time is the tracker's coverage,** in slices of 100 ms, once no older rise waits and no run is held back. It lags behind flow caches. Two readers had used its end as a sign of life: the fold, and the list of gaps that still last. Each piece therefore also says when it was weighed, and they go by that. Without it, every NetFlow cell would have listed an open gap all the time.

**Each piece names the owner's version, and the fold cuts it.** The other way was for an owner to judge itself by its receipts. But an owner that is cut off from the servers is right to count that time if nothing changed, and only the fold knows. Pieces under 250 ms are joined, and claim only what both do.

**A stale sender is no silent one.** The shortest fix was to give its marks a share of zero, which would have changed twins with no further code. But the tracker ignores samples in time that was not heard, so a cell's only sender would have named no flood on any prefix.

**Only a version that protects more makes a sender stale.** Otherwise each row of expected traffic would blank a region whose sender is cut off one way. A judge that has just started presumes that its first version is one. With version numbers alone, that left the simulator's regions unknown for good: its senders take no revision, and a judge restarted after one that had only removed a server. So senders also name their list's digest, and one with the latest list is never stale.

## Cost

- A cell with more than f silent routers is now unwatched. Before, it took half of them.
- Each mark takes 4 to 6 more bytes, and so does a link page's head. Its reserved room went from 40 to 47 bytes.
- A restart replays a hole that is up to a second shorter than before, since the saved watch ends before the saved mark.
- A server that owns only guards now sends a heartbeat each minute.

## What the trial left open

- Whole links have no watch of their own. Time in which victims were weighed and links were not is still listed as watched.
- A sender that lacks only the removal of an expected row is not stale, so the only collector of a whole cell goes on excusing that traffic until it hears.
- Of 480 scenes in which all senders crash in an outage of the servers, one still lost 1.9 s of a flood just after their return, which was not listed.
