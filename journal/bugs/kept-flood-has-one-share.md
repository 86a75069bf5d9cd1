# A kept flood had only one judge's share of its size

**Found by** an independent test of the core, run by a model.

**How it showed** With five servers, a flood through two cells in a loss of quorum was recorded with the size of the larger part.

**Cause** Judges' parts were added only for open attacks. For other floods the largest word stood.

**Fix** They are added in the same way before the flood has an attack. For servers that cannot hear each other, a kept flood also has each cell's largest part, and the time for which it stayed within a quarter of that. Parts whose times overlap are added when it is recorded.

**What did not work** Adding the servers' peaks was rejected on paper: a flood that moves between cells would be doubled.

**Cost** A server holds each judge's last word on an unrecorded flood for 1.5 s. Between servers that cannot hear each other the sum can be a quarter off, and lower still if the cells peak at different times.

**Test** `a_kept_flood_has_the_parts_of_all_judges` and `judges_that_were_cut_off_from_each_other_add_the_parts_of_a_kept_flood_that_came_at_once`.
