# A backup named a configuration that it lacked

**Found by** an independent test, run by a model.

**How it showed** Amid changes by the API, some restores listed prefixes as added that were not on the list.

**Cause** The versions were taken first, and the last slot only after they had been sent.

**Fix** A backup ends at the slot of the read that it began with. A hub's had the same fault.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_backup_ends_at_the_slot_whose_configuration_it_was_given`.
