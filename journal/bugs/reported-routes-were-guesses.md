# The last report's routes were treated as guesses

**Found by** an independent test, run by a model.

**How it showed** After a lost folder, ExaBGP kept a blackhole behind a new relay, a webhook kept one beside the diversion that replaced it, and a webhook held twice its budget.

**Cause** They became strays, which have no place in the budget, are not withdrawn while another action is wanted, and are not kept for BGP peers.

**Fix** They are taken like routes from the folder. A start waits up to a second for the report.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_new_relay_is_told_to_withdraw_what_only_the_last_report_names`, `a_blackhole_that_only_the_last_report_names_gives_way_to_a_diversion`, `a_route_that_only_the_last_report_names_takes_a_place_in_the_budget`.
