# A cold start in a carpet named the services in and beside it

**Found by** two independent tests, of detection and of the core, each run by a model.

**How it showed.** Collectors lost their state during a carpet. When it ended, a standing service inside it was named. If the carpet was another cell's, a service anywhere in its block was named at once. Both attacks stayed open.

**Cause.** No key is picked inside a carpet, but that time counted as time in which the key had been quiet. The first report blamed split cells, where it only shows more often.

The second came from the rule that finds the flooded host in [a /24 that 0.3.0 named](../upgrade-rehearsal.md). It weighed every shape with no normal, on every host of the block. A lone vantage never confirms a carpet, so it applied that rule to its own too.

**Fix.** A key is cold if a carpet has covered it since the tracker's first 8 s. The rule for hosts takes only those inside the victim, only the attack's kinds, and no block that has covered its parts.

**What did not work.** Nothing else was built.

**Cost.** After such a start, a small flood that outlasts the carpet is learned, as at any cold start. A service of the attack's own kind inside another cell's carpet is still named: its samples are those of the flooded host.

**Test.** `nor_does_a_cold_start_in_a_carpet_name_a_service_that_it_covered` in `lab/replay/tests/traps/revisions.rs`, and the last test in `restarts.rs`.
