# Renaming a region in mid-attack recorded an attack on whole links

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** In two of three renames, the new region had a nameless attack of under a second beside the victim's.

**Cause** Its judges were new. Link pages come 40 times a second, but a claim that has been answered comes up to 400 ms apart.

**Fix** A judge with none before it tells of no flood on the links until it has heard its senders for 450 ms.

**What did not work** Nothing else was tried.

**Cost** If all of a cell's judges start at once, a flood on whole links is flagged up to 450 ms late, and one that is over by then is missed.

**Test** `a_new_judge_hears_a_floods_victim_before_it_tells_of_the_links`.
