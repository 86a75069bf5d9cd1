# A heavy flood in one cell ended a thin one in another

**Found by** an independent test of the core, run by a model.

**How it showed.** A flood of 3 samples a second came through one cell for 70 s, and a heavy one through another for 5 s. When the heavy one stopped, the attack ended, and was then recorded again.

**Cause.** There were two. A judge of the heavy cell alone found calm, which [holds now prevent](other-judge-ends-held-attack.md). And a judge of both took the shorter of the two cells' calms, 2 s, which a gap in the thin flood could fill.

**Fix.** A judge remembers a group that has confirmed the flood while no other did. An end also waits for that group's own calm.

**What did not work.** Holds alone did not fix the case on real processes. Always taking the longer calm was considered: most heavy floods have a thin part in some cell, and would end after 15 s.

**Cost.** A flood that began thinly in one group, and grew only in another, ends up to 15 s after it stops.

**Test.** `a_heavy_flood_in_one_cell_does_not_shorten_the_calm_that_ends_a_thin_one_in_another`, in `crates/judge/tests/ends.rs`.
