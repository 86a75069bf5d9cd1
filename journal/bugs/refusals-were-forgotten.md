# A refused order was carried out or withdrawn after all

**Found by** an independent test, run by a model.

**How it showed** The refused half of a blackhole was announced when `allow` grew. A lost folder forgot a whole refusal. A twin that had refused an order withdrew the other's route at its next start.

**Cause** A refusal was one flag in the folder, which the search for stray routes ignored.

**Fix** An order has its refused parts, and `routes_of` leaves those out for every caller. The controller's report keeps them on the servers.

**Cost** A start reads the past orders after the last report, and no longer beside it.

**Test** `a_refused_order_is_neither_carried_out_nor_withdrawn_after_a_start`, `the_refused_part_of_an_order_stays_refused_under_wider_rules`.
