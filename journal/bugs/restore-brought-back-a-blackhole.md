# The steps for a lost majority brought back a blackhole

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A blackhole was released after the last backup. Every disk was lost, the runbook was followed, and the router had that blackhole again within seconds. No step had said so.

**Cause** The runbook and the commands spoke only of lost verdicts. A release is lost in the same way, and the controllers ran throughout.

**Fix** The steps now stop the controllers first, and start them last. `ledger recover` and `ledger restore` list the orders and the maintenance that stand, so that the operator can end them in between.

**What did not work** On paper, ending every order at a founding: that withdraws the diversions that are still wanted, which is as bad. And a controller that remembered each release would disobey an order that the ledger lists, and differ from a second one that was down.

**Cost** No new attack is mitigated until the operator has started the controllers again.

**Test** `a_restore_names_the_orders_and_the_maintenance_that_stand_again`.
