# A long prefix list held up a change of judges

**Found by** the measurements of [following a revision](../following-a-revision.md), and left as advice to the operator.

**How it showed** One revision moved a cell's judges and changed a list of 200,000 prefixes. The cell was unheard for up to a second, and read unknown. A sender with a small budget, as in a large fleet, needs as long for a far shorter list.

**Cause** A sender swapped a revision in only once it had all of it. Replaced judges work on for 2 s, and the list takes longer.

**Fix** If the list takes more than one round of questions, the sender first takes its own text alone: routers, judges and key. It keeps the old list and the old number, and saves nothing, so `senders_behind` counts it until the list is in. That is what an operator got by making two revisions.

**What did not work** On paper, a longer overlap: no constant covers every budget and link. My first test used 60,000 prefixes and six servers. On a machine with a load of 70 the servers themselves took over 2 s to go on to that revision, and rightly read unknown. The test now makes a short list slow, by a small budget.

**Cost** Such a revision pauses the collector's traffic twice.

**Test** `judges_that_move_are_reported_to_while_the_prefix_list_of_that_revision_is_on_its_way`. With the first step forced for every list, the 38 stories of routers, revisions, rotations and maintenance passed too.
