# A new prefix list made standing traffic an attack, and a carpet normal

**Found by** an independent test of the core, run by a model.

**How it showed.** In three ways. A nested row was removed, and its unchanged traffic became an attack for good. So did a new prefix's, if the collector crashed or its routers were silent for 8 s after the revision. And an attacked /24 was listed as two /25s, which learned the flood.

**Cause.** A key counted as new only if it had not been counted at all, only for 8 s of the clock, and not across a restart. And a new key looked for open attacks no further than its own listed prefix.

**Fix.** A key is cold if it has gained any address. A router that is hardly heard in those 8 s is cold too. Saved normals carry a digest of their list, and under another list every block and every new key starts cold. A cold key weighs the kinds of an open attack on its addresses with no normal, under whichever listed prefix that lies.

**What did not work.** Keeping a prefix new until all its routers have been heard was dropped on paper: one silent liar would keep it cold for ever.

**Cost.** A block that gains addresses is cold for 11 s, unless it is under attack. A router that is silent at such a revision learns anew when it returns. Long cached flows whose first record comes over 8 s after the revision can still be named.

**Test.** `traffic_that_a_new_list_counts_for_another_key_is_no_rise`, the test after it and `a_carpet_whose_prefix_is_listed_in_parts_stays_an_attack`, in `lab/replay/tests/traps/revisions.rs`.
