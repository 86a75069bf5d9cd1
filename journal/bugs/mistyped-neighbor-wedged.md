# A mistyped neighbor could not be corrected

**Found by** an independent test of the controller, run by a model, and a trial of the manual, run by a model.

**How it showed** Once a route had been tried there, each reload was refused, the drain never ended, and a restart exited.

**Cause** A route that was never taken counted as in force, and ExaBGP's refusal of its withdrawal was retried for ever.

**Fix** A route whose every try was certainly refused needs no withdrawal. The mark is cleared on disk before each new try. ExaBGP's `error` for a withdrawal counts as done.

**What did not work** Nothing else was tried.

**Cost** Two lines of state for each retry of a refused route. A reload during the milliseconds of a try is still refused.

**Test** `only_a_route_that_was_refused_every_time_needs_no_withdrawal`, `a_mistyped_neighbor_is_corrected_at_once_or_after_a_drain`.

The outside script for this waits for `announced` at a passive neighbor that has no router, so it fails now that a route with no session reads `sending`. The last test above takes its place. It plays the same drain, reload and restart with a real BIRD, and also demands that the router holds the route.
