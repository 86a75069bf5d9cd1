# A slewed uptime, or a wrong clock that was slewed, left its router late for hours

**Found by** the author of [the fix for clocks that end up right](slewed-clock-was-a-queue.md), a model. 0.4.0 did not look at lag, and so did not have it.

**How it showed.** An uptime lost 3 s over 36 s, as under chrony. The router stayed late for about nine hours, and a cell of such routers read unknown.

**Cause.** A clock that loses time looks like a queue that fills, and an uptime has no right value to be held against.

**Fix.** A [later fix](slewed-router-was-late-for-hours.md) forgives a slew after 15 minutes. The one that was built and undone, in commit `2d672b7`, looked at what follows. A queue that has filled goes on to grow, drain or overflow. So a lag that came no faster than an eighth of the time, and then stands level for 10 s and 256 datagrams with under 1 in 128 lost, is the clock's.
One thing does the same: a path that holds every datagram equally long, and got longer slowly. What that holds was missing while it grew. So the lag is forgiven at once only if significantly more samples came meanwhile than such a path would have let through. Otherwise it must stand for ten minutes. The part of a lag that came at once is never forgiven.

**What did not work.** That fix. An independent test, run by a model, let a path's delay grow to 3 s while traffic was 30% up, with jitter and some loss. The queue passed for a slew, and the region read clear for 3 s into a flood, where the build before read unknown. The test was cut short after one such run, with its control. A false clear is worse than hours of unknown, so the fix was undone.

Two other rules were dropped on paper. A level lag alone would let a slowly lengthened path support clear after 10 s. The count of samples alone is too weak: a slew of 1.2 s at 150 samples a second differs from a queue by under three deviations, and traffic also falls by itself.

**Cost.** The router is late for those 15 minutes.

**Test.** The `limit_` tests of `crates/flow/tests/all/slews.rs`, and `limit_an_ipfix_clock_that_is_slewed_to_a_wrong_time_is_taken_for_a_queue`. The plain tests beside them hold any later fix to the queues that it must still see.
