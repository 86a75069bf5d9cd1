# A judge that heard nothing held an attack for ten minutes

**Found by** an independent test of the core, run by a model.

**How it showed.** With five servers, a flood entered through one cell, and a trickle of it passed another unconfirmed. The judge of both lost its reports. The attack stayed open for 590 s after the flood, though every router was heard and calm.

**Cause.** That judge held the attack for both cells. A hold is lifted only by another judge's calm. The second cell's other judges knew of no flood there, and so sent none.

**Fix.** A judge that has no word left on a victim tells of no hold for a cell where the flood was never confirmed. While it hears any sender on that victim, it holds as before.

**What did not work.** Never holding for such a cell was considered. It would end an attack whose flood moves there just as the cell falls silent. Sending a vouch without a calm was considered too: it would cost a message for each attack throughout its flood.

**Cost.** If that cell is really silent while the judge is deaf, the first cell's calm ends the attack, as it would if the judge were dead. Words of calm take 10 s to lapse.

**Test.** `a_judge_that_hears_nothing_holds_an_attack_only_where_it_was_confirmed`, in `crates/judge/src/victims/dossier.rs`.
