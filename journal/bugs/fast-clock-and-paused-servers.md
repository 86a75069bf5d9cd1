# A fast clock added attacks when paused servers woke

**Found by.** An independent test, run by a model.

**How it showed.** A collector had started 30 s ahead. After all servers had stood still for 15 s, its floods were recorded again, 11 to 13 s late.

**Cause.** A stamp from the future was moved back to the time of its arrival, which for a datagram that waited in a socket is the time of waking.

**Fix.** Such a batch is dated at most half a second after the time that its sender had from receipts.

**What failed.** Always going by the receipts was dropped on paper. They travel over the very link that a flood fills, so a right clock would be moved back by their delay.

**Cost.** A clock that is ahead by less than the pause is not seen to be wrong, and still misdates its floods. That is a known issue.

**Test.** `crates/runs/tests/runs/outages.rs`: `a_fast_clocks_batch_that_waited_at_a_paused_server_keeps_its_true_dates`.
