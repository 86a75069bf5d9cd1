# A new zone made a controller carry out an order that it had refused

**Found by** an independent test, run by a model.

**How it showed** A blackhole that was given to one zone was refused, the rules were widened, and a zone was added. The blackhole was announced.

**Cause** Its id at a hub holds the zone's place among the names, so the controller saw a new order.

**Fix** A controller also knows an order by its id in any zone. In a later round, each zone got a `place` in the hubs' files, which `init --update` keeps. In a file of 0.6.0 it follows the names, as before.

**What did not work** Taking that part of the id from the order's nonce. An independent test showed that the upgrade from 0.6.0 then sent each standing order to webhooks again, under a new key.

**Cost** One key. If both hubs' files are deleted from the folder, the zones are numbered anew.

**Test** `an_order_to_one_zone_keeps_its_id_when_another_zone_is_removed` and `an_order_to_one_zone_keeps_its_id_when_a_zone_is_added`.
