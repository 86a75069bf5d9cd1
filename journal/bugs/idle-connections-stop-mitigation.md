# Idle connections to a metrics port stopped mitigation

**Found by** an independent test of access and limits, run by a model.

**How it showed** 1,100 idle connections used up a controller's files, and its command could not start.

**Cause** The controller and the collector served that port with `axum::serve`, which has no bound and no timeout.

**Fix** Both use `daemon::probes`: 64 connections, one request each, 5 s for a head and 30 s in all. A newcomer closes the oldest. `/readyz` no longer repeats an output's error, which may name a victim.

**What did not work** A semaphore would have bounded the files, but let idle connections keep probes out.

**Cost** A scrape opens a connection each time.

**Test** `idle_connections_are_bounded_and_closed_and_keep_out_no_probe`. It tests new code, so the failure was seen with the find's script.
