# A long prefix list held up a change of judges

**Found by** the measurements of [following a revision](../following-a-revision.md), and left as advice to the operator.

**How it showed** One revision moved a cell's judges and changed a list of 200,000 prefixes. The cell was unheard for up to a second, and read unknown. A sender with a small budget, as in a large fleet, needs as long for a far shorter list.

**Cause** A sender swapped a revision in only once it had all of it. Replaced judges work on for 2 s, and the list takes longer.

**Fix** If the list takes more than one round of questions, the sender first takes only the judges of the cells that stay. It keeps all else, the old number too, and saves nothing, so `senders_behind` counts it until the list is in. A judge that stays gets just such reports meanwhile.

**What did not work** My first version took the routers and cells ahead too. The next tester added routers together with the row that exempts a service behind them, and the old list made that service an attack. So a cell that is renamed, or whose routers move, is still unheard until the list has come, as a `known_bug` test shows. On paper, a longer overlap: no constant covers every budget and link. My first test used 60,000 prefixes and six servers. On a machine with a load of 70 the servers themselves took over 2 s to go on to that revision, and rightly read unknown. The test now makes a short list slow, by a small budget.

**Cost** Such a revision pauses the collector's traffic twice.

**Test** `judges_that_move_are_reported_to_while_the_prefix_list_of_that_revision_is_on_its_way`. The first version fails `routers_that_a_revision_adds_are_not_judged_by_the_list_that_it_replaces`.
