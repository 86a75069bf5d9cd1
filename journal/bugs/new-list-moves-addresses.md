# A new prefix list made standing traffic an attack, and a carpet normal

**Found by** an independent test of the core, run by a model.

**How it showed.** In three ways. A nested row was removed, and its unchanged traffic became an attack for good. So did a new prefix's, if the collector crashed or its routers were silent for 8 s after the revision. And an attacked /24 was listed as two /25s, which learned the flood.

**Cause.** A key counted as new only if it had not been counted at all, only for 8 s of the clock, and not across a restart. And a new key looked for open attacks no further than its own listed prefix.

**Fix.** A key is cold if it has gained any address. A router that is hardly heard in those 8 s is cold too. For those 8 s, a cold key weighs with no normal the kinds of an open attack that its addresses counted for under the former list.

**What did not work.** Keeping a prefix new until all its routers have been heard was dropped on paper: one silent liar would keep it cold for ever.

The first fix caused two regressions, which an independent test of detection, run by a model, found. It made every block and new key cold after a restart whose saved normals had another list's digest, or were saved within 8 s of a revision. A digest does not say which keys have changed, so a flood that began on an unchanged prefix just after that restart was learned, and the region read clear. That part is undone. Saving the list itself would cure both faults, but takes a new stored format and an estimated 3 MB for each cell every 5 s at 200,000 prefixes. It was not tried.

It also let any cold key under a longer listed prefix take the kinds of an attack around it. A collector that started cold in a carpet then named a nested customer's usual traffic for good. Now the key must have left that attack's block in a recent revision.

**Still open.** A new prefix's standing traffic can be named if the collector restarts from normals that were saved before it had picked that traffic. Two `known_bug_` tests show it. The first fix also caused [a third regression](relisted-part-stays-an-attack.md).

**Cost.** A block that gains addresses is cold for 11 s, unless it is under attack. A router that is silent at such a revision learns anew when it returns.

**Test.** `traffic_that_a_new_list_counts_for_another_key_is_no_rise`, the tests after it and `a_carpet_whose_prefix_is_listed_in_parts_stays_an_attack`, in `lab/replay/tests/traps/revisions.rs`.
