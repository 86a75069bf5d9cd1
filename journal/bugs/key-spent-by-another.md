# A withdrawal used the key that a later one needed

**Found by** the reference model of the planner, in 300,000 seeds.

**How it showed** Two withdrawals of one route had the same key, so a receiver that skips known keys kept the route for good. It took about one history in 25,000.

**Cause** A route's cause was the newest of all that named it. After a restart that took in an attack whose hold was over, and whose key was used. And an order's end could use the key of a hold that had not counted yet.

**Fix** Only wants that count, and whose hold is not over, give a route its cause. The plain key of a cause is not used while that cause may ask again.

**Cost** None known.

**Test** `it_does_at_the_rare_seeds_that_have_found_faults`, seeds 21190, 163957 and 239830.
