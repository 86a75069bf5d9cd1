# Traffic without a zone's part passed for all

**Found by** an independent tester.

**How it showed** With a zone out of reach, a customer's `traffic` printed half the rate and no warning. After a zone was rebuilt, hubs gave half of the past traffic to everybody.

**Cause** The command went by a header that customers do not get. A hub counted a zone as zero before its record began, which suits only a new zone.

**Fix** The answer has `incomplete`, which the command and both pages print. A zone dates its own beginning by its first verdict, which a rebuild keeps, and steps between that and its record are marked, with `complete_from_ms`. Null steps were the other choice, but they would hide 400 days of the other zones' customers at every hub. A zone with no step for `top` now counts all its routers as missing.

**Test** `a_sum_says_up_to_when_it_lacks_a_rebuilt_zone_and_a_new_zone_leaves_no_mark`, and the page's `sums.test.js`.
