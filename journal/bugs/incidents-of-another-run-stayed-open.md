# Incidents of a lost run or a retired twin stayed open

**Found by** an independent test, run by a model.

**How it showed** PagerDuty's incidents were never resolved.

**Cause** The next notifier grouped the same floods into a new campaign, and ended only that.

**Fix** Each notifier reports its open incidents. A twin, or a run with no folder, ends them once their floods are over.

**Cost** A report takes about 0.5 kB more for each open incident and recipient.

**Test** `every_incident_ends_once_though_a_notifier_that_groups_them_otherwise_has_taken_over`.
