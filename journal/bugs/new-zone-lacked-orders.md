# A zone that was added later lacked the standing orders

**Found by** an independent review, run by a model, as a lead.

**How it showed** Its controllers knew of no pause, and of no ordered route.

**Cause** A hub sends an order only to the zones that it has then.

**Fix** `apply` has a hub send each standing order to the new zone as a further try, with its own nonce, stamp and end. So a release that crosses it still wins. Orders that were given to one zone itself stay there.

**What did not work** Giving them as new orders was weighed. They would then outrank a release that crosses them.

**Cost** In the new zone's ledger, `by` names the token of that `apply`, unless it is the shared one.

**Test** `a_zone_that_is_added_later_gets_the_orders_and_the_prefixes_of_the_api`.
