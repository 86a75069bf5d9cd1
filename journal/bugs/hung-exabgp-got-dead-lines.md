# A hung ExaBGP got lines that had been given up, and its routes read announced

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** After a stall of half a minute, a blackhole whose order had run out went to the router and stayed, unlisted. During the stall, routes read `announced` for up to 70 s.

**Cause** Since [the relay waits out a stall](stalled-exabgp-passed-the-budget.md), the lines and the ends of dead connections queued behind it. A dead one's blackhole then passed for another output's. And nothing told an idle controller.

**Fix** A line is dropped, and a connection forgotten, as soon as its controller hangs up. After 1.5 s without an answer the relay hangs up on all of them.

**Cost** After such a stall every route is announced again.

**Test** `a_hung_exabgp_has_no_route_announced_and_gets_no_line_that_was_given_up`, with ExaBGP and BIRD.
