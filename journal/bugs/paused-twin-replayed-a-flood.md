# A collector that had been paused replayed a flood that was over

**Found by** an independent test of the core, run by a model.

**How it showed.** One twin was stopped for 20 s, in which a flood of cached flows came and ended. When it resumed, the flood was recorded again.

**Cause.** Cached flows were played from the moment at which they were read.

**Fix.** They are played from their datagram's arrival, as the kernel stamped it.

**What did not work.** A flow's own end will not do for that, since caches export it up to a timeout later, and every flood would seem to be over.

**Cost.** None known.

**Test.** `cached_flows_that_waited_out_a_pause_are_no_flood_now` in `lab/replay/tests/traps/faults.rs`.
