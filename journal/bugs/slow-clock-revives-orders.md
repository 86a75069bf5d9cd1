# One slow clock and one dead member brought back expired orders

**Found by** an independent test of the ledger, run by a model.

**How it showed.** One member's clock was ten minutes slow, and another member died. Expired diversions, pauses and maintenance windows stood again. An order for five
minutes that was given meanwhile was gone when the member returned.

**Cause.** While the clocks in reach disagreed, the best estimate of the time was the slowest of them, and expiry was worked out afresh from it at each request.

**Fix.** A server carries the last time that a majority agreed on forward by its monotonic clock, within what the clocks in reach allow, and tells its peers. That dates
things and grants no lease. It does not outlast a restart of every member, so members also record `Entry::Expired` once a known time has passed an expiry. If nobody remembers
the time, a new order's expiry counts from the latest clock.

**What did not work.** A floor on the time, kept in the ledger, fell on paper: clocks that jumped ahead together for a moment would expire every new order for days. The entry
marks only the orders that are there. My first test of the restart gave three members three different clocks, and failed because their median counts as a known time.

**Cost.** A commit for each expiry, and about three bytes a message. If nobody remembers the time and the wrong clock is the fast one, an order outlasts its `--for` by that
clock's error, which its `expires_ms` shows.

**Test.** The first two of `crates/node/tests/node/orders.rs`.
