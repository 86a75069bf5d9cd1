# Incidents stayed open after a younger twin or a predecessor was retired

**Found by** an independent test, run by a model.

**How it showed** PagerDuty kept them after all floods had ended.

**Cause** Incidents were taken on only from an older controller that was up.

**Fix** They are taken from those that are down too, and from younger ones where each controller sends its own. The report of a dead one never changes, so a notifier saves which of its incidents it has had.

**What did not work** Nothing else was tried.

**Cost** A new controller ends once more what a long-dead one still lists, until `diversions --forget`.

**Test** `what_a_twin_that_is_down_has_left_open_is_ended_once`, `a_younger_twins_incidents_count_where_each_controller_sends_its_own`.
