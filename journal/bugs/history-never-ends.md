# `history` never ended in a storm

**Found by** an independent test of the readers, run by a model.

**How it showed** Each page held the verdicts of the last round trip, so it never came to the second region.

**Cause** It stopped only at an empty page.

**Fix** It stops at the heads that it read first.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** Only the find's script shows it. `attacks_vantages_and_history_name_victims_and_routers` covers the new loop.
