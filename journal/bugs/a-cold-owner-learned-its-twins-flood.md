# A cold collector learned the flood that its twin followed

**Found by** the rig.

**How it showed** A collector started with no baselines, in a modest flood that its twin had named. It took the flood for a service. When the twin had died, the victim's next flood was lost.

**Cause** The servers handed a flood over only if nobody followed it, or if a cold owner had a run of it. This collector had no run, so it was never told.

**Fix** Each server also goes through the followed floods, and offers each to the owners of its group that have no run of it. Such a handover is marked `is_followed`. A tracker takes it only if the victim's key is cold, or has learned the flood since its onset. It then forgets that, and follows the flood against its twin's baseline.

**Not chosen**

- *Listing these handovers in the ledger's fold.* The fold does not know how old an owner's baselines are, and it reads that list as floods that nobody follows.
- *A plain handover.* A warm twin that misses a thin flood would adopt it, and report calm again and again.

**Cost** A server looks at up to 128 more victims in a tick. An owner that is slow to name floods is sent their handovers, and ignores them. If the only warm owner names a service falsely, a twin that has just started cold joins in.

**Tests** `nor_does_one_that_was_down_as_the_flood_began_and_gets_no_baselines` in the rig, and `one_that_has_not_learned_the_flood_leaves_it_to_the_owner_that_follows_it` for the opposite case.
