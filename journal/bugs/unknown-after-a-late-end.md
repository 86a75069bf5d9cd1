# A region read unknown for a moment after a late end

**Found by** the project's own tests.

**How it showed.** It read attack, unknown and then clear.

**Cause.** An end that waits counts as owed to the ledger. The node learned that it was settled only from its recorder's next round, and by then the grace had run out.

**Fix.** The recorder says when only open attacks are waiting. The verdict that ends the last of those settles the debt at once.

**What did not work.** Settling any debt at a clear verdict was dropped on paper: another victim may still be waiting.

**Cost.** None known.

**Test.** `a_region_reads_clear_before_its_recorder_has_seen_an_end_that_had_waited` in `crates/node/tests/node/folding.rs`.
