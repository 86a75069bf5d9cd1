# A release of one route of an order did nothing

**Found by** an independent test of the controller, run by a model.

**How it showed** `never` had cut an ordered /24 into pieces. Releasing one exited 0 and withdrew nothing.

**Cause** The ledger ended only orders inside the release, and the controller did not apply releases to orders.

**Fix** The ledger notes the release on the order, and the controller leaves out the routes inside it for good. It also decides all the orders of a prefix together, and obeys the newest that its rules accept.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_piece_of_an_order_is_released_for_good`, `a_refused_order_ends_nothing_and_only_a_diversion_resumes`.
