# Moving a region between zones

The code is `crates/record/src/transfer.rs`, `crates/hub/src/{merge,api}/moves.rs` and `crates/client/src/cli/apply_zones.rs`.

## The problem

A region's `seq`, history and open attacks live in one ledger. So a running deployment could not become zones, except by renaming its regions and leaving their past behind.
Two ledgers share no consensus, and must never both give out a region's next `seq`.

## Options

Only the last was built. The reasons against the others are from reading the code.

| option | against |
|---|---|
| Restore a backup as the new zone, and remove from each the other's regions | It cannot add a region to a zone that exists, and the old zone goes on recording after the backup |
| Leave the history where it is, and let the hub join the pieces | The store's index counts from 1. An attack would begin in one ledger and end in another. The new zone's own controllers could not read the verdict that began an open attack |
| Move only a calm region | A carrier's region always has some attack open |
| **Seal the region, copy its verdicts as entries that no stream carries, and lift the seal in the new zone** | The history is stored twice |

The copy runs before the seal, so its length costs no availability. Applying the copied verdicts leaves the right attacks open, and the code that takes over 0.5.0's open attacks hands them to the new trackers.

**The seal follows from the configuration.** A request to seal would not do: a new zone is founded from its file, and would record its own verdict 1 before any request came. So the old and the new zone both seal a region when their revision names a move that their ledger lacks.
One rule then also covers a move that is called off or redirected. It gets the next number, and every zone that was ever named seals again.

**A hub carries the history, from its own synced copy.** If `apply` read it from the old zone, that zone could be destroyed, be rebuilt from a copy without the seal, and record the region again.

**A hub's stream orders two zones at one point.** The arrival names its own slot, and a slot of each old zone. The new zone's lane waits there until the old zones' lanes have passed theirs. The cursor needs nothing new.
The price is that a hub whose copy lacks the seal, and which cannot reach the old zone, holds back the new zone too.

## What the checks found

The simulation in `lab/hubs/tests/hub/moves.rs` runs the real state, replicas and subscribers. Moves are called off, revisions come late, deliveries come late, twice or in part, and hubs lose links and disks.
It held in 1,000 seeds, with 7,246 completed moves. Each of four planted faults failed it within eight seeds: no wait at the arrival, a seal for another move, a delivery for another move, and a status of a sealed region.

It has no fold, and every zone in it has other regions. The test on real processes found three faults that it could not:

- A new zone confirms no region while its only one is on its way, so the hub took it to have no quorum.
- `apply` waits until the new zone hears the routers, and I took that from their calm reports. But in a flood a collector's calm counts only once the ledger holds its runs, which needs the arrival. Waiting runs now count as heard.
- The fold took a carried attack for a run from its server's earlier boot, and moved it back to before that server's start. That made a second attack in two runs of four.

An independent test, run by a model, then moved a region 14 times among 252 floods, and found two more:

- **Four first moves in five never ended.** A restarted collector that heard the old zone before the new one began a new round. Its calm counted only once a fold had marked that round, and a sealed region has no folds. A round with no runs now needs no mark.
- **Verdicts alone misdate the floods near the seal.** Every open attack was taken to have lasted until the seal, up to 5.5 s too long if a dead twin held it open. And a collector's run could be folded before the takeover, which left the attack with no length.
  So the arrival now carries the held runs, up to 512 KiB, and the fold treats them as those of dead owners. A date for each attack would have been smaller, but lacks the calm that parts two pulses.

## Taken out before 0.7.0

0.7.0 only fixes bugs, so moves were removed before their stored forms were frozen. To bring them back, revert the commit "Remove moving a region between zones". They came with 875625ec and be0a5e86. The fixes to hubs in the first of those stay.
