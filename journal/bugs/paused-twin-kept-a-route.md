# A paused twin kept a route that the other controller forbade

**Found by** a review of an earlier fix, by a model.

**How it showed** On a shared ExaBGP, a route that one controller displaced or forbade stayed until its paused twin resumed.

**Cause** The relay took an open connection for a controller that still wants its routes.

**Fix** When it keeps a route against a budget or a rule, the relay asks the other connections whether they are there. It drops one that says nothing for 3 s. That controller announces its routes again when it resumes.

**What did not work** I weighed a heartbeat. A relay from before an upgrade runs until ExaBGP restarts, and would hang up at each one.

**Cost** A controller of 0.4 beside the new relay takes the question for a hang-up, and announces everything again.

**Test** `a_route_that_new_rules_forbid_stays_for_a_twin_only_until_that_is_paused`.
