# A standing queue of exports was forgiven

**Found by** a review, in the manual's own limits.

**How it showed.** A router behind a queue of 2 s was `late`, and after some hours supported clear again, on data that was 2 s old.

**Cause.** A lag faded by the clock's measured drift, and by another 100 parts in a million for a crystal's wander.

**Fix.** A lag of a second or more fades only by the measured drift. It ends when the queue drains, when the router restarts, or on `relearn --force`.

**Cost.** A router whose uptime really loses over a second at once now stays `late` until one of the last two. The two cases give the same datagrams, and a false clear is the worse error. A test that expected such a clock to be forgiven after 100 minutes now expects the opposite. A queue that stands for many hours can also leave over a second of unmeasured drift behind, if the uptime is coarse. Letting the allowance cancel only growth was rejected, since jitter would then ratchet the lag down at the same rate.

**Test.** `a_standing_queue_stays_late_for_a_day_and_no_longer_than_it_stands`.
