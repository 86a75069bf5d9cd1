# A start with an old folder withdrew a held route for 24 ms

**Found by** an independent test, run by a model.

**How it showed** In the round of random faults that had [lost that route](withdrawal-elsewhere-lost-a-held-route.md), once that was mended.

**Cause** The folder had the route for an attack that had since been released. That release was obeyed before the history showed the later attack.

**Fix** A route that the last run reported for a newer cause than the folder's stays until the history has been read.

**What did not work** Nothing else was tried.

**Cost** A release of such a route also waits for the history, for a minute at worst.

**Test** `a_release_that_an_old_folder_lacks_does_not_interrupt_a_later_attacks_hold`.
