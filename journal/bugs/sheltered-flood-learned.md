# A flood inside another cell's carpet became normal

**Found by** an independent test of the core, run by a model.

**How it showed.** A carpet entered through one cell, and SYNs on one of its hosts through another's lone vantages. The carpet stopped after 70 s, and the region read clear in the SYNs.

**Cause.** Only the judges' sum confirmed the host's flood. It waited inside the carpet's attack, so no note named it, and its senders took that for a refusal.

**Fix.** A sender learns nothing on a key for which it sends tables, while an open attack has that key's addresses.

**What did not work.** Nothing else was tried.

**Cost.** Behind such senders, a service that starts inside an attacked prefix is learned only 30 s after the attack.

**Test.** `nor_is_a_flood_learned_that_only_the_judges_sum_confirms_inside_a_carpet`, in `lab/replay/tests/traps/cuts.rs`.
