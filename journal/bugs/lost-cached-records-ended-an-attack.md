# A short gap in cached exports ended an attack in mid-flood

**Found by** an independent test of the core, run by a model.

**How it showed.** Three caches lost 1.6 s of datagrams, which held one round of a flood's long flows. The attack ended, the region read clear until the next active timeout, and the flood was recorded twice.

**Cause.** A loss counted as a fault only once most of a router's recent datagrams were lost. That suits samples, of which the next show the same flood. One record of a cache may be all that tells of it for a whole timeout.

**Fix.** Any loss that a cache's sequence numbers show is a fault. It holds an attack for a timeout, unless the flood has been seen through it.

**What did not work.** Calling each such loss total was dropped on paper. A path that always loses a little would then have a standing fault, behind which a long gap is nothing new. So a gap counts by its length, and one that is over twice as long is a new fault.

**Cost.** After a loss, an attack through caches can end one timeout later. If its flood stops within a timeout of the first loss and losses go on, it is held for up to ten minutes. On a path that loses datagrams all the time, one more such loss still hides a flood.

**Test.** `one_lost_datagram_of_long_flows_ends_no_attack_and_losses_do_not_keep_it_open` in `crates/collector/tests/reporting.rs`, and the two after it. The last is expected to fail.

**Afterwards.** An independent test, run by a model, lost or swapped one datagram in 40. An attack was then still open 70 s after its flood, where it had ended in 10 s. With two outages of 8 s as well, the trickle joined them into one fault, and the second ended the attack in mid-flood. Each ran once, and neither has a test. The fix stays: the old false clear took only one short gap on a clean path.
