# An order that was sent again through another hub overtook its release

**Found by** the model of orders across zones.

**How it showed** A blackhole reached one zone, and its release another. Sent again through a hub that was cut off from the first zone, it began in the second.

**Cause** Only the zone that took the first try knew its stamp.

**Fix** The error gives a `resend_key` that holds the nonce and the stamp. The commands print it, and the page uses it.

**What did not work** Changing `key` itself would break a program that matches the answer by it.

**Cost** One more field. A client that got no answer has no such key, so its second try is still new at such a hub.

**Test** `a_hub_that_never_copied_an_orders_first_try_ranks_the_second_by_its_key`, which was expected to fail before.

**Later** A hub that lacks a fresh copy also asks the other hubs for the first try, and for the highest stamp in that zone. So a second try under its own key keeps its rank. That costs a round trip between hubs, and up to 1.2 s in the 3 s before a silent hub is known to be so. If the hubs are cut off from each other too, nothing in reach knows of the first try. The test is `a_hub_learns_of_an_orders_first_try_from_the_other`.
