# A kept flood was lost if its guard, cell or prefix changed before delivery

**Found by.** An independent test, run by a model.

**How it showed.** Collectors were cut off during a flood. Its guard then gained a router, and the flood was never recorded.

**Cause.** The fold looked the run's group up in the present configuration. A guard's id changes with its routers, so the run was refused, and its batch acknowledged all the same.

**Fix.** A server remembers 32 earlier versions, thinned by age, with the time at which each was replaced. A run is admitted by the version of its onset, or a later one that its owner knew. Keys and removed routers still go by the present, so that a liar who was thrown out proves nothing.

**What failed.** Trusting the owner's own version was dropped on paper: a collector that stays cut off would then record floods on prefixes that had long been removed.

**Cost.** The earlier versions stay in memory. They share unchanged pages of prefixes. They are [kept on disk too](restart-lost-a-kept-floods-prefix.md).

**Test.** `crates/runs/tests/runs/outages.rs`: `a_kept_flood_is_recorded_as_things_stood_when_it_happened`.
