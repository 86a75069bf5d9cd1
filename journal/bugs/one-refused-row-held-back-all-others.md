# One refused row held back all others

**Found by** an independent tester.

**How it showed** While a zone was cut off, a prefix got a guard that only that zone would refuse. Afterwards the zone got none of the rows that it had missed, removals included.

**Cause** A zone takes a batch whole or not at all, and hubs halved only refused batches of routers.

**Fix** Hubs halve every refused batch of rows, in order. A prefix that is refused alone is tried without its guards, so that it is protected. If the removals would empty a zone's list, which protects all addresses, one addition goes first.

**Cost** Each refused row costs up to 16 more pairs of requests in a batch of 50,000. Thousands of refused rows would delay the next batch, which was not measured.

**Test** `a_forwarded_prefix_whose_guard_is_refused_is_protected_once_it_comes_alone`. The hub's halving has none here, and the tester's case shows it on real processes.
