# A command whose order was in doubt did not name its key

**Found by** an independent test, run by a model.

**How it showed** Both hubs died in mid-order, twice in 649 orders. The zones had the order, but the command said only that no server could answer. Its repeat counted as a new order.

**Cause** The command makes up a key, and printed one only as part of a hub's refusal.

**Fix** Once a try has been sent and has had no clear answer, a failure says that the order may stand, and gives the key.

**Cost** It also says so if a server with no quorum never proposed the order, since a 503 does not tell.

**Test** `an_order_that_may_stand_though_its_command_has_failed_is_named_by_its_key`.
