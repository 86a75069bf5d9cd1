# An upgrade recorded a running flood as three attacks

**Found by.** An independent test, run by a model.

**How it showed.** With one collector of a pair upgraded first, the open attack ended at its own beginning, and two more covered the flood.

**Cause.** The collector's run was folded before the servers had sent the runs that stand for the old release's attacks. The fold knew only that attack's beginning, and ended it there.

**Fix.** The fold holds a victim's runs, and decides nothing, until such an attack has been taken over.

**Cost.** None.

**Test.** `crates/runs/tests/runs/outages.rs`: `an_attack_that_a_former_release_left_open_is_not_split_by_a_run_that_comes_before_its_takeover`.
