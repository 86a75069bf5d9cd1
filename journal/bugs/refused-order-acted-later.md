# A refused order acted when the rules were widened

**Found by** an independent test, run by a model.

**How it showed** A blackhole outside `allow` exited 2, and was announced at a later reload.

**Cause** Each standing order was judged afresh by the present rules.

**Fix** A controller saves that it refused an order on arrival.

**What did not work** A lost folder still forgets the refusal: `known_bug_a_lost_folder_forgets_that_a_standing_order_was_refused`. Having the command release the prefix was rejected, since that ends every order inside it. The cure is an order that ends just one other, which the ledger lacks.

**Cost** An order must be given again after the rules are mended.

**Test** `an_order_that_was_refused_stays_refused_under_wider_rules`.
