# A resent order overtook later ones

- **Found by** an independent test, run by a model.
- **It showed** as a released blackhole that a zone announced when it was sent again with its key. A resent release or pause could undo later orders in the same way.
- **Cause.** The zone took it for the newest.
- **Fix.** A second try keeps the stamp and the end of the first. See [orders across zones](../orders-across-zones.md), also for the cost.
- **Test.** `a_released_blackhole_that_is_sent_again_begins_in_no_zone`, `an_order_that_reaches_its_zone_late_undoes_no_later_one`.
