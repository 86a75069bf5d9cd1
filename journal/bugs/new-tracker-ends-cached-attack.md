# An attack of long cached flows ended after a move, or when the servers returned late

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** Between two records of a flood, `apply` moved its caches to another collector. Or everything restarted, the servers 20 s after the collector. The attack ended, the region read clear, and the flood was recorded again.

**Cause.** A cache waited for its long flows only if the whole tracker was new, and had heard of the attack within 9.6 s of its start.

**Fix.** A cache waits if the flood has not been seen since its own first record here. An attack counts as new only once a judge has had two turns through its list, in time during which notes came.

**What did not work.** Nothing else was tried.

**Cost.** If a flood ends as its caches move, its attack ends up to 62 s late.

**Test.** `nor_does_a_restart_whose_judges_return_late` and `nor_does_a_move_of_the_caches_to_another_tracker`, in `lab/replay/tests/traps/faults.rs`.
