# Small changes could starve an `apply`

**Found by** an independent test, run by a model.

**How it showed** Amid steady changes by the API, one `apply` failed after 46 s with "other changes kept coming first".

**Cause** By reading: each server kept one deadline for yielding. A server whose small change had lost overwrote it with a short one, and then cancelled it.

**Fix** There is a deadline for each server that asks.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `one_servers_win_does_not_end_the_turn_of_another`. `tests/runbooks/changes.rs` replaces members amid changes.
