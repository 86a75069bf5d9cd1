# A flood that walked through many blocks on a few links read clear

**Found by** an independent test of [a fix](one-rise-for-all-axes.md), run by a model.

**How it showed.** 2.4 million short UDP packets a second, or 4.5 million of the usual mix, came through 3 of 12 links and walked through a /11 every 2 s. The region read clear throughout. In random order, the same packets raised an alarm.

**Cause.** A link compared each sample's block only with that of the sample before it. A walk has one block at a time, so it passed for a service.

**Fix.** While its excess has one block at a time, a link also counts which blocks those were, over about 30 s. It is no service if none has 40% of the repeats. One service that follows another keeps half.

**What did not work.** Comparing with an older sample was dropped on paper: a service that follows another would raise an alarm for as long as the lag. The first version passed for short UDP, but on real processes its attack on the usual mix kept ending. I blamed stalls and the backlog. In fact one SYN in a datagram with no time of its own seemed to be the whole rise, which reset the count.

**Cost.** A link keeps about 260 more bytes. The alarm comes at about the fourth block. Large services that follow each other in three blocks with no pause can raise one. The time for each sample was not measured. Walks through two blocks, and slow ones, are still [missed](../open-bugs-in-detail.md#floods-on-whole-links).

**Test.** `a_flood_that_walks_from_block_to_block_is_no_service` in `lab/rig/tests/rig/links.rs`, and `a_walk_through_blocks_is_a_rise_throughout_and_one_crowd_after_another_is_none` in `crates/score/tests/link.rs`.

**Evaluation.** `floodwatch evaluate targets harsher life calm stalls --quick` prints the same tables at c51984b3 and at 8656fcec. The full studies were not run.
