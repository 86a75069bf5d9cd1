# A cut-off hub said that a new region did not exist

**Found by** an independent test, run by a model.

**How it showed** It answered 404 for an attack that the other hub showed, so `confirm` never asked that one.

**Cause** It looked a region up in its copies, however old.

**Fix** If no copy has the region, it reads all zones afresh, and answers 503 unless all have answered. A zone that lists a region also goes before one that has only its history.

**What did not work** Nothing else was tried.

**Cost** A mistyped region gets 503 during a cut.

**Test** `only_fresh_copies_say_that_there_is_no_such_region`.
