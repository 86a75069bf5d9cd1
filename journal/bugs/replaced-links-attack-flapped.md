# An attack on whole links began again twice a second after a victim's had replaced it

**Found by** an independent test of the core, run by a model.

**How it showed.** A flood on whole links had an attack of its own, since no victim's explained it. Then a victim's attack took its place. For as long as the flood lasted, attacks with no victim began and ended: 15 in 8 s.

**Cause.** Findings that are newer than an end are weighed again as a flood of their own. They kept the ended attack's mark that no victim's attack explains them, so none could cover them. Each new attack passed the mark on.

**Fix.** The mark ends with the attack. Whether the links are still unexplained is found anew, as for any flood.

**Cost.** A flood on whole links that returns just as its attack ends, beside a small attack on a victim, waits the usual second.

**Test.** `an_attack_that_began_unexplained_gives_way_once_however_long_a_commit_takes`, in `crates/node/tests/node/links.rs`.
