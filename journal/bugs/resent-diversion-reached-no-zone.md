# A resent diversion reached no zone

- **Found by** an independent test, run by a model.
- **It showed** when `divert` missed a zone twice, and the first was resent with its key. It exited 0, and that zone got no route.
- **Cause.** The second order had ended the first in the other zones, so the hub sent the first as expired.
- **Fix.** The hub follows an order's repeats to the last. The order is over only if that one is, and ends no later.
- **Tests.** `an_order_that_was_only_repeated_begins_when_it_is_sent_again` and `a_blackhole_that_is_sent_again_ends_with_its_shorter_repeat`.
- **Cost.** One look-up for each repeat. That was not timed.
