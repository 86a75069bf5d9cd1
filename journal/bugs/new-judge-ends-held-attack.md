# A restart or a revision ended an attack whose witnesses were silent

**Found by** an independent test of detection, run by a model.

**How it showed.** A flood moved to three other routers, whose exports were then lost. The attack stayed open until one server restarted, or a prefix was added. Then the region read clear in mid-flood.

**Cause.** A new judge took its witnesses from the ledger, which lists the entrances at the attack's start. Those were heard, and calm.

**Fix.** A judge that has not seen the flood itself takes any router of those cells for a possible witness, so at most f may be silent. After a revision, each judge takes over what the one before it had seen. The other judges also [hold the attack](other-judge-ends-held-attack.md).

**What did not work.** Nothing else was tried.

**Cost.** If every judge of a cell restarts between a flood and its end, and more than f of the cell's routers are silent, the attack stays open for ten minutes.

**Test.** `a_new_judge_does_not_take_the_first_entrances_for_those_that_carry_the_flood_now` and `a_revision_neither_ends_an_attack_nor_makes_it_wait_for_routers_that_never_saw_it`, in `lab/replay/tests/traps/silence.rs`.
