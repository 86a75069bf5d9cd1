# Restarts in turn ended an attack whose flood had moved to a silent cell

**Found by** an independent test of the core, run by a model.

**How it showed** A flood moved to another cell, which fell silent. Once each server had restarted, the first cell's calm ended the attack.

**Cause** The ledger lists the routers of a flood's start, and a new judge waited only for their cells.

**Fix** A judge that started after an attack began, and has not seen its flood, waits for every cell. A revision does not count as a start. One that does see the flood keeps the ledger's witnesses until it hears them: it used to drop them at its first sighting. An attack's entrances keep every cell that its flood has reached. A new cell gets a verdict, and such a judge takes those routers from it too.

**What did not work** Waiting for every cell whenever a judge has not seen the flood was rejected on paper: with five servers, the judges of one dead cell would hold every attack in the region. Listing only the entrances of the time with most routers missed a flood that narrowed before it moved, as a tester showed.

**Cost** If a server restarts in an attack that it then never sees, a silent cell can hold that for ten minutes. An attack has a verdict more for each cell that it reaches later. A judge used to list its 32 loudest routers, which could leave out a quiet cell. It now keeps room for f + 1 of each cell that confirms the flood, or for an equal share of the 32.

**Test** `a_judge_that_is_newer_than_an_attack_waits_for_every_cell_to_which_its_flood_may_have_moved` and `a_new_judge_that_sees_the_flood_in_one_cell_still_waits_for_its_recorded_witnesses_in_another`, `a_quiet_cell_keeps_its_place_among_the_entrances_of_a_loud_one` and `a_verdict_tells_of_a_flood_that_reaches_another_cell`.
