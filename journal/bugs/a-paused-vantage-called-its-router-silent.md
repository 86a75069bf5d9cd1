# A paused vantage called its router silent

**Found by** an independent tester.

**How it showed** Lone vantages that were paused for 11 s lost a flood, although their sockets had not overflowed. It did not repeat, so the cause is by reading.

**Cause** A backlog counted as read once 20 ms had brought no more of it, or after a second. On a busy machine the thread may not have run in those 20 ms, and a long backlog takes longer.

**Fix** Only time in which the sockets were swept counts as quiet, and a backlog that keeps halving is read to its end.

**Test** The two in `crates/collector/src/tracking/stall.rs`.
