# A confirmation approved a later blackhole

**Found by** an independent test, run by a model.

**How it showed** An operator confirmed a diversion at 0.9 Gbit/s. At 11 Gbit/s the customer was blackholed in her name.

**Cause** A confirmation lifted every doubt about its attack, for as long as that was open.

**Fix** It records what the policies asked for at its time. See [the decision](../what-a-confirmation-approves.md).

**What did not work** Recovering approvals from any reported route with a person's name. The reference model showed an ordered blackhole passing for a confirmed one.

**Cost** The state file has version 6. A controller that hears of the order late may propose again.

**Test** `a_confirmation_approves_no_later_blackhole`, `what_0_6_0_saved_keeps_every_route_and_approves_no_more`.
