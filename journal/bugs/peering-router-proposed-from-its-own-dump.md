# `guards` proposed a peering router from its own dump

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With one dump for each edge router, as the manual advises, a peer that also announces a customer became that customer's guard.

**Cause.** Paths with our community were preferred only among those of one record. The peering router's dump has none, so its path counted.

**Fix.** A route remembers whether its paths have the community. The first that does displaces the others, whatever the order of the dumps.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `a_peering_routers_own_dump_does_not_make_it_a_guard`, in `tests/guards.rs`.
