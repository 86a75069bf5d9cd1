# A mistyped `metrics` address stranded a collector

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** The collector took the revision, and exited at each later start, before it could fetch the correction. A mistyped `listen` did the same.

**Cause.** It starts from the last part that it fetched, and any address that it could not bind ended it.

**Fix.** A fetched address that cannot be bound is logged, and tried again each second from the newest revision. Without its metrics port the collector goes on reporting. The address in its own file must still work at once.

**Cost.** With a wrong `listen` the process now stays up, and hears no router until that is corrected.

**Test.** `collectors_that_restart_with_a_mistyped_address_take_its_correction` in `tests/runbooks/slips.rs`.
