# A kept flood had no record but a later carpet around it

**Found by** the simulator, in seed 2849, once its check was made strict.

**How it showed** In a loss of quorum a /24 was flooded from 0.2 s to 0.8 s, and its /20 from 1.8 s. Only the /20 was recorded.

**Cause** The gap of 2 s, which makes two floods on one victim one attack, was also allowed before a wider attack. The simulator's check allowed the same.

**Fix** A wider attack covers a flood only if it began before that stopped. The check now demands as much.

**What did not work** Nothing else was tried.

**Cost** A host whose flood stops just before a carpet's date gets its own record, as it would with a quorum.

**Test** `a_carpet_does_not_cover_a_flood_that_stopped_just_before_it`, and seed 2849.
