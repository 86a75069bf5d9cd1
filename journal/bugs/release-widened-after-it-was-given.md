# A release covered attacks that its giver had not seen

**Found by** an independent tester. A release spared a later attack while that was open, and took its held route as soon as it ended. A release that reached a zone late took the held route of an attack that had begun after it. A forwarded release lost its `up_to`, and so covered every attack in that zone.

**Cause.** `up_to` listed only the regions with an open attack on the prefix, so controllers judged ended attacks by dates. A late release was dated by its arrival, and was narrowed only by attacks that were still open. Forwarding emptied `up_to`, and a missing region read as "every verdict".

**Fix.** The ledger that takes a release enters a verdict for every region, and controllers go by that alone. For a late release it is the last verdict before the first try, found by bisection. The giver's own `up_to` is stored beside it, and travels with the order. The preview names every region's newest verdict, or a release would now spare held routes.

**Tests.** `attacks_outside_an_orders_scope_have_the_routes_of_a_run_without_it`, `a_release_names_a_verdict_in_every_region_and_none_that_its_giver_has_not_seen`, and `a_release_that_is_forwarded_covers_nothing_beyond_its_givers_up_to_or_its_first_try`.
