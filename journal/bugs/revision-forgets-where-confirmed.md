# After a revision a deaf judge held an attack for ten minutes

**Found by** an independent test of the core, run by a model.

**How it showed** With five servers, a judge that heard no reports held an attack open for a cell in which its flood had never been confirmed.

**Cause** A judge notes the cells that a flood only passed, and holds nothing there while it is deaf. Its successor was not handed that.

**Fix** It is handed over. A cell that gains routers from another counts as having confirmed the flood.

**What did not work** Nothing else was tried. A plain copy would have freed witnesses that the revision moved into such a cell.

**Cost** None measured.

**Test** `after_a_revision_a_deaf_judge_holds_an_attack_only_where_those_who_confirmed_it_may_be`.
