# A judge that heard few routers joined floods

**Found by.** An independent test, run by a model.

**How it showed.** One judge of three heard three of eight lone vantages. Four floods, 8 s apart, became one attack.

**Cause.** That judge left out two of its three routers, took the flood for a thin one, and needed up to 15 s of calm. The fold lets any live owner hold an attack, so it outvoted two judges that heard every router calm.

**Fix.** A track says that its run is unheard once the flood has been missing for 2 s in which it did not hear the whole group. The fold already ends an unheard run on any owner's calm, and joins it to the next run if nobody heard calm.

**What failed.** The first idea was to let the calm of a whole group overrule a live owner in the fold. It was dropped on paper: "whole" means all but f, so a flood through f + 1 routers could read clear against a judge that sees it. Only the owner knows that it no longer sees the flood.

**Cost.** A thin flood that only such owners follow has more runs. Its attack stays one.

**Test.** `lab/rig/tests/rig/hearing.rs`: `a_judge_that_hears_few_of_the_senders_joins_no_floods`.
