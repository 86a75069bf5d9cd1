# A server with an empty disk let a revoked token of `init` read

**Found by** an independent test, run by a model.

**How it showed** It got the prefixes, orders and attacks, in ten of ten rebuilds.

**Cause** The request was admitted by the server's own file, and then waited for the ledger.

**Fix** One layer checks every reader again after its answer is made, by the tokens that the log has by then.

**What did not work** The earlier fix put that check into single handlers, and missed the rest. The layer first went by the list of callers, which follows the configuration a moment later, and its own test caught that under load.

**Cost** A second lookup of the token for each read.

**Test** `a_server_with_an_empty_disk_shows_a_revoked_admin_token_no_changes`.
