# A route that had failed once was not tried again while verdicts were owed

**Found by** an independent test of the clients, run by a model.

**How it showed** A receiver took 0.2 s an event, and floods gave six verdicts a second. One `divert` got a 503, and no second try in 30 s.

**Cause** [What has been due for longest goes first](failing-routes-starved-verdicts.md), and a new verdict counted as due since the start. Repeats and sweeps starved in the same way.

**Fix** After a verdict, anything else that is due goes before the next verdict.

**What did not work** I weighed dating each verdict. At a slow receiver all repeats are overdue, so each verdict would wait for a whole round of them.

A test of this fix, run by a model, had two routes time out at an output with `max_parallel = 1`. Turns were counted in deliveries, so one verdict passed for each timeout. Verdicts now first get as much time as the last route took.

**Cost** While routes are due, verdicts get half of an output's time.

**Test** `a_route_is_tried_again_while_verdicts_come_faster_than_the_output_takes_them`.
