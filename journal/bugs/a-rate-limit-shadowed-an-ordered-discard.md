# A policy's rate limit shadowed an order to discard

**Found by** an independent tester, on 0.8.0.

**How it showed.** A policy limited an NTP flood, and an operator ordered all UDP to the victim discarded. Both rules read announced, and the router discarded nothing.

**Cause.** A router applies the first rule that matches, and RFC 8955 sorts the narrower first. The controller settled precedence only among rules with the same match.

**Fix.** A policy's limit that lies wholly inside an ordered discard is announced as a discard, for as long as the order stands. Withdrawing it would do the same at the router, but its attack would then read as waiting for a place. A traffic-action that goes on to the next rule is not in every router.

**A limit that only overlaps the order,** or that is itself an order, can pass what both match. The order's row now says so. Making that limit discard would drop more than was ordered. A third rule for the common packets would not always sort first, since two tests of one field are compared by their bytes. The command still exits 0.

**Tests.** `a_policys_rate_limit_discards_for_as_long_as_an_order_around_it_does` and `an_order_to_discard_says_so_for_as_long_as_a_limit_that_may_sort_first_overlaps_it`.
