# A restart acted on an attack that was over

**Found by** the reference model of the plan, at seed 32, before the fix that caused it had landed.

**How it showed** A pause ran out and an attack ended while the controller was down. At its start it blackholed that victim, and kept the route for a hold.

**Cause** Timed orders now end without the cluster, so the saved pause was gone while the saved attack still read open. Rules that had changed meanwhile could do the same.

**Fix** An attack from the state file only keeps what is in force until the cluster lists it, or for 3 s.

**What did not work** Nothing else was tried.

**Cost** With no cluster, a route that was queued before a restart comes 3 s later.

**Test** `the_plan_has_in_force_what_the_model_says`.
