# A confirmation passed to the next attack

**Found by** an independent test of the controller, run by a model.

**How it showed** An operator confirmed the diversion of a small attack. A larger one began within the hold, and was blackholed at once in her name.

**Cause** A victim had one claim, and a new attack took over the old one's confirmation, peak, routers and vectors, so that nothing in force would be lifted. That kept the routes, but also earned new ones.

**Fix** A claim lists its earlier attacks. Each is judged by its own figures, and what it earned counts only while just that measure is in force. An earlier attack is dropped once it keeps nothing that a newer one does not, so the list is no longer than the budget.

**What did not work** I weighed storing the routes that a hold keeps. But a reload must withdraw what the new rules forbid, and that needs the facts.

**Cost** The state file is of version 3. After a reload, only the newest of the attacks that had earned a route is sure to be judged by the new rules. The reference model found that at seed 4579, and I left it, since keeping every attack has no bound.

**Test** `a_confirmation_is_not_passed_to_the_next_attack`, and `the_plan_has_in_force_what_the_model_says`.
