# Links that had lost every baseline read unknown for ten minutes after their flood

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** Collectors lost their disks and the judges restarted, as a flood of the usual mix ended.

**Cause.** The links' former normals were only in the judges' memory.

**Fix.** The judge's run lists the normals of up to 32 flooded links, and a handover gives them back. In a larger cell the others may learn once two thirds of those have returned.

**What did not work.** One figure for the cell was dropped on paper. A flood on the smaller half of the links need not move the median, and one liar moves a mean.

**Cost.** About 130 bytes in such a run, and in each of its findings.

**Test.** `links_whose_baselines_are_all_lost_can_tell_that_their_flood_has_ended` in `lab/rig/tests/rig/links.rs`, in place of a test that pinned the ten minutes.
