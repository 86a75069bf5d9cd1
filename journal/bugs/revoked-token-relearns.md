# A revoked token made a flood normal, through a server that was cut off

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A server that had missed a revocation answered 503 to an order, but 202 to `relearn --force`. Its judge told the collectors, and the whole cluster read clear in a flood.

**Cause** `relearn` writes nothing to the ledger, so it asked no quorum. It only checked that the server knew of no later revision.

**Fix** It asks a quorum for the revision in force, and holds the token against that, as orders do. So do `backup` and forgetting a controller, which had the same gap.

**What did not work** On paper, the same for a controller's report: in an outage it is the only way to see what is diverted. A revoked controller's token can still report to such a server.

**Cost** `relearn`, and forgetting a controller, need a quorum.

**Test** `a_server_that_has_missed_a_revocation_lets_the_token_change_nothing`.
