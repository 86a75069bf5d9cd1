# One tunnel on a few quiet links was an attack on whole links

**Found by** an independent test of [a fix](links-needed-a-quarter.md), run by a model.

**How it showed.** 180,000 fragments a second through 6 of 40 routers raised an alarm.

**Cause.** Each link's floor was still a fortieth of the cell's, and five links were now enough.

**Fix.** So few witnesses must pass the cell's floor together, by the least rise that their normals and reports prove.

**What did not work.** Nothing else was tried.

**Cost.** That bound is low for links that have not tripled, so some such floods are missed again. Spells need the old count.

**Test.** `a_hostile_class_needs_only_the_margin_beyond_the_liars` in `lab/rig/tests/rig/links.rs`.
