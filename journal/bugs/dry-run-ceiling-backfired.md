# The dry run's advice kept the false alarm

**Found by** a trial of the manual, run by a model.

**How it showed** With the ceiling that it suggested, UDP of one size still alarmed, and so did an ordinary download.

**Cause** Most shapes are attacks from the floor, and all traffic is one above a ceiling that an operator sets.

**Fix** It suggests a floor.

**What did not work** Nothing else was tried.

**Cost** The report's `ceiling` is now `floor`.

**Test** `what_may_be_a_service_is_advised_a_floor_and_no_ceiling`.
