# An unowned flood on whole links kept its cell's handovers from the collectors

**Found by** the simulator, with seed 93016837.

**How it showed** A collector restarted with its clock an hour ahead, after the judges had restarted too. Its four kept floods were not recorded in the next 5 s, and the region read unknown.

**Cause** The owners to tell were looked up once for each group, by its first run. That is the run on whole links, of which no collector is told, so they were told of no victim either. The wrong clock made the collector's own copies look too old to adopt. No judge answered for the links, since no calm counts while an alarm is owed.

**Fix** The owners are looked up apart for links and for victims.

**Wrong guess** That the clock alone was the cause. The other region's collector had the same clock, and answered in 2 s.

**Cost** One more look-up for such a group.

**Test** `a_flood_on_whole_links_keeps_no_handover_from_the_collectors`.
