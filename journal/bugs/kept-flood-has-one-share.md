# A kept flood had only one judge's share of its size

**Found by** an independent test of the core, run by a model.

**How it showed** With five servers, a flood through two cells in a loss of quorum was recorded with the size of the larger part.

**Cause** Judges' parts were added only for open attacks. For other floods the largest word stood.

**Fix** They are added in the same way before the flood has an attack.

**What did not work** Nothing else was tried.

**Cost** A server holds each judge's last word on an unrecorded flood for 1.5 s. Servers that cannot hear each other still keep one share each.

**Test** `a_kept_flood_has_the_parts_of_all_judges`.
