# `resume` did nothing while a zone was cut off

- **Found by** an independent test, run by a model.
- **It showed** as a hubs' controller that stayed paused.
- **Cause.** A hub lists a pause while any zone has it, and the planner ignored its `ended_by`.
- **Fix.** An ended pause holds nothing back.
- **Test.** `a_pause_that_any_zone_has_ended_holds_nothing_back`.
