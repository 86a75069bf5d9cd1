# Moving an attack's silent witnesses to another cell ended it

**Found by** an independent test of the core, run by a model.

**How it showed** A flood's three routers were cut off, and `apply` moved them to another cell of the same collector. The region read clear 0.2 s later, in mid-flood.

**Cause** A page of claims lists only the routers that are not heard, and a judge took it to speak for the rest of its own roster. A replaced judge works on for 2 s, and took the new, smaller cell's pages to vouch for the routers that had left it. A new judge does the same with its sender's last pages of the old roster.

**Fix** A replaced judge finds no calm, and its successor hears the routers anew. A page carries a hash of its sender's routers. A judge knows the rosters of the judge that it replaces, and takes such a page only for the routers that are in both.

**What did not work** At first a page with any other hash spoke for no router. Seed 1107 of the simulator then never ended an attack: a sender and its judges can differ for long, and mostly by a router that was removed. The narrower rule alone then failed the script five times in five. I had believed the find's cause, which came from reading: a log of the pages showed that the old judge was the one deceived. Clearing what a trace had heard did not help by itself.

**Cost** Four bytes a page. A judge that has no predecessor, or that is behind its sender, still believed the page, until [a later fix](unknown-roster-ends-silence.md).

**Test** `a_page_from_before_a_revision_does_not_speak_for_the_routers_that_it_added` and `a_replaced_judge_finds_no_calm`. The second was not run without the fix; the script was.

**What is left** A later test showed the end on silence again where the page's roster is unknown to the judge: after two quick revisions, or a restart. Taking no calm from such a page would cure both, but is the rule that failed seed 1107.
