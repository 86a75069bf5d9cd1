# The largest floods were sized too high

**Found by** the comparison of 0.5.0 with 0.4.0 on an outside generator, run by a model.

**How it showed.** Up to 5% of steady floods had a peak that was over a quarter off, where 0.4.0 had none. In live runs the floods that read high were those with 10,000 samples a second at each router, and a replay of the same traffic sized them rightly. With a backlog of 1 s, such a flood read 2.6 times its size in virtual time.

**Cause.** A router that is over its share of memory has its samples thinned, unless the key has few recent ones. Their age was taken from the time of the new sample. When another router's later samples had been read first, that age wrapped round, so none seemed recent and nothing was thinned. The router then went far over its share, and its next samples were thinned so hard that one could make a peak.

**Fix.** A sample that is ahead of the new one is recent.

**What did not work.** Routers' own drops, the collector's share of samples and the sum over cells were suspected first. With a limit of 1,500 samples a second both versions read alike, and the sockets lost nothing.

**Cost.** None.

**Test.** `a_backlog_does_not_raise_the_peak_of_a_flood_whose_routers_are_over_their_share_of_memory` in `lab/replay/tests/traps/pauses.rs`.
