# An output for all neighbors overwrote one that named its own

**Found by** its author, who kept it as a limit of [the first fix](two-outputs-one-peer.md).

**How it showed** Each repeat of a diversion to all neighbors replaced another output's blackhole at one of them, and either's withdrawal took the other's route.

**Cause** The relay kept the lines for all neighbors apart from those for one.

**Fix** It keeps them together. A neighbor gets a blackhole first, and then the route of the output that names it. While it has its own, repeats to all are left out.

**What did not work** I weighed one line for each neighbor. ExaBGP 4.2 does not list a session that is down, so that one would miss it.

**Cost** When the route for all comes or goes, the named neighbor's own is replaced for a few milliseconds.

**Test** `outputs_for_all_neighbors_and_for_one_give_each_its_own_route_and_a_repeat_changes_none`, and `a_blackhole_with_a_community_of_its_own_outlasts_another_outputs_diversion` with ExaBGP and BIRD.
