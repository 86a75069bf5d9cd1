# A slewed uptime, or a wrong clock that was slewed, left its router late for hours

**Found by** the author of [the fix for clocks that end up right](slewed-clock-was-a-queue.md), a model. 0.4.0 did not look at lag, and so did not have it.

**How it showed.** An uptime lost 3 s over 36 s, as under chrony. The router stayed late for about nine hours, and a cell of such routers read unknown.

**Cause.** A clock that loses time looks like a queue that fills, and an uptime has no right value to be held against.

**Fix.** `timing/slew.rs` looks at what follows. A queue that has filled goes on to grow, drain or overflow. So a lag that came no faster than an eighth of the time, and then stands level for 10 s and 256 datagrams with under 1 in 128 lost, is the clock's.
One thing does the same: a path that holds every datagram equally long, and got longer slowly. What that holds was missing while it grew. So the lag is forgiven at once only if significantly more samples came meanwhile than such a path would have let through. Otherwise it must stand for ten minutes. The part of a lag that came at once is never forgiven.

**What did not work.** Both of these were dropped on paper. A level lag alone would let a slowly lengthened path support clear after 10 s. The count of samples alone is too weak: a slew of 1.2 s at 150 samples a second differs from a queue by under three deviations, and traffic also falls by itself.

**Cost.** The router is still late during the slew. A thinly sampled one, or one whose traffic fell or went missing meanwhile, stays so for ten minutes. A delay that grew slowly, never varies and loses nothing supports clear after ten minutes, where it took hours, and sooner if the traffic rose as it grew. Each datagram costs a few additions, which were not timed.

**Test.** `crates/flow/tests/all/slews.rs`, with `known_bug_` tests for both costs, and `an_ipfix_clock_that_is_slewed_to_a_wrong_time_is_no_queue`.
