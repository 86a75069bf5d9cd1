# A tape was not saved once a full disk had room again

**Found by** an independent test, run by a model.

**How it showed** A restart 10 s after the disk was freed lost the flood.

**Cause** A failed save was tried again only when the tape grew.

**Fix** Each sweep, every 480 ms, tries it again.

**What did not work** Marking the tape as changed at once was rejected untried, since each try copies the whole tape.

**Cost** That copy, twice a second while the disk is full. It was not measured.

**Test** `a_tape_that_was_not_saved_is_offered_again_though_it_has_not_grown`.
