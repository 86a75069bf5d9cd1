# A flood was learned while its prefix was off the list

**Found by** an independent test of the operator's tools, run by a model. 0.4.0 did not have it.

**How it showed.** An attacked prefix was taken off the list, or made exempt, and put back 30 s later. The region read clear in its flood.

**Cause.** A note names the attack for 2 s more, and the tracker follows the victim again so that it can claim calm. A host that is followed gets its samples whatever the list says, so it learned the flood.

**Fix.** Such a key gets no samples, and the next revision drops it. It is then as new as the rest of its prefix.

**What did not work.** Nothing else was built.

**Cost.** None is known. A small flood that is there when its prefix is listed is learned, as before.

**Test.** `a_flood_is_not_learned_while_its_prefix_is_off_the_list_or_exempt`, in `lab/replay/tests/traps/revisions.rs`.
