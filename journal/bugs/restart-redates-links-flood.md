# After a collector's restart a small attack explained an old flood on whole links

**Found by** an independent test of the core, run by a model.

**How it showed** A flood through 3 of 16 routers, 2 s after the restart, ended a 14 s old attack on whole links, which was later recorded again.

**Cause** The two starts were compared by the judge's present run of findings, which the restart had broken.

**Fix** The open attack's own date is used.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_small_new_attack_does_not_explain_an_old_flood_whose_judge_dates_it_anew`.
