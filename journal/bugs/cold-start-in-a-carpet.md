# A cold start in a carpet named the services in and beside it

**Found by** two independent tests, of detection and of the core, each run by a model.

**How it showed.** Collectors lost their state during a carpet. When it ended, a standing service inside it was named. If the carpet was another cell's, a service anywhere in its block was named at once. Both attacks stayed open.

**Cause.** No key is picked inside a carpet, but that time counted as time in which the key had been quiet. The first report blamed split cells, where it only shows more often.

The second came from the rule that finds the flooded host in [a /24 that 0.3.0 named](../upgrade-rehearsal.md). It weighed every shape with no normal, on every host of the block. A lone vantage never confirms a carpet, so it applied that rule to its own too.

**Fix.** A key is cold if a carpet has covered it since the tracker's first 8 s. It still weighs the carpet's kinds with no normal. The rule for hosts takes only those inside the victim, only the attack's kinds, and no block that has covered its parts.

**What did not work.** At first such a key was cold for all kinds. An independent test of detection, run by a model, showed that the host to which the carpet narrowed was then learned.

**Cost.** After such a start, a small flood of another kind that begins as the carpet ends is learned, as at any cold start. A service of the carpet's own kind inside it is still named: its samples are those of the flooded host.

**Test.** `nor_does_a_cold_start_in_a_carpet_name_a_service_that_it_covered` in `lab/replay/tests/traps/revisions.rs`, and the last test in `restarts.rs`.
