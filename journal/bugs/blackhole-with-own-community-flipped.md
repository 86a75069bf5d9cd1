# A blackhole with its own community took turns with a diversion

**Found by** a review of an earlier fix, by a model.

**How it showed** With two outputs to one peer, each reminder replaced the other output's route.

**Cause** The relay knew a blackhole only by 65535:666.

**Fix** Any other blackhole carries `name blackhole`, which ExaBGP accepts and sends to no peer.

**What did not work** An output for all neighbors still overwrites one that names its own. The relay could put the blackhole back after each reminder, but the route would flap. It would have to address each neighbor by itself.

**Cost** None known.

**Test** `a_blackhole_with_a_community_of_its_own_outlasts_another_outputs_diversion`. What remains is `known_bug_an_output_for_all_neighbors_overwrites_the_blackhole_of_one_that_names_its_own`.
