# A collector that was removed and added again did not start

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** It exited with "belongs to collector 2: give --state another path". Under the package that path is fixed.

**Cause.** It gets a new number, and a state file with another number was refused. That guards against two running collectors that are given one path.

**Fix.** A collector locks `STATE.lock` while it runs. One that gets the lock takes over another collector's file. Baselines and templates are kept by router, so they are its own if the routers are.

**What did not work.** The state file itself cannot be locked, since each save replaces it.

**Cost.** One more empty file. Two collectors that share a path and never run together are no longer told so.

**Test.** `the_file_of_a_collector_that_has_stopped_is_taken_over` in `crates/collector/src/daemon/state.rs`.
