# A new zone made a controller carry out an order that it had refused

**Found by** an independent test, run by a model.

**How it showed** A blackhole that was given to one zone was refused, the rules were widened, and a zone was added. The blackhole was announced.

**Cause** Its id at a hub held the zone's place among the names, so the controller saw a new order.

**Fix** That part of the id comes from the order's nonce. A controller knows a confirmation by the rest of the id, so the upgrade confirms nothing anew.

**What did not work** On paper, a hash of the zone's name: two zones could share it for all their orders.

**Cost** Orders that stand at the upgrade get new ids at the hubs, once.

**Test** `an_order_to_one_zone_keeps_its_id_when_another_zone_is_removed`.
