# The end of a timed order took another controller's held route

**Found by** an independent test of the clients, run by a model.

**How it showed** On a shared ExaBGP, a controller that had missed the attack withdrew the route when an order on it ran out.

**Cause** Both named the order's epoch, and the relay keeps a route only for a greater one.

**Fix** Such a withdrawal gives way to any controller that wants the route, as one for a budget does. A release by a person does not.

**What did not work** I weighed keeping every route at equal epochs. A twin that is cut off from the cluster would then block a release.

**Cost** Of two twins, the first to end a timed order logs one failed try, and only the second lists the withdrawal.

**Test** `an_order_that_runs_out_gives_way_to_another_controller_and_a_release_does_not`.
