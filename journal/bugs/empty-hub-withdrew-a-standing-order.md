# An empty hub withdrew a standing order

- **Found by** an independent test, run by a model.
- **It showed** as a manual route that went when the controller restarted, with the order's zone cut off.
- **Cause.** The hub's list lacked a zone, and passed for the whole.
- **Fix.** Each order names the zones in which it stands. The controller starts from its saved orders, and keeps them until a hub knows as much of their zones.
- **Test.** `a_hub_that_lacks_a_zones_orders_ends_none_of_them_and_is_obeyed_for_the_other_zones`.
