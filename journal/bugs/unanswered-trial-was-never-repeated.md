# A trial that no collector answered counted as passed

**Found by** an independent tester, on 0.8.0.

**How it showed.** A collector stood still for 3 s as rules were merged. The merged rule dropped a bystander's service for good.

**Cause.** With no answer the server gave an empty list, which also meant that nothing matched. A lost datagram, a full answer and a restarted collector read the same way.

**Fix.** Senders say which routers' calm they have, and a trial is repeated until an answer lacks no group and no address. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `a_cell_is_unheard_if_over_f_of_its_routers_have_no_sender_that_knows_their_calm` and `a_trial_says_if_it_has_lost_a_piece_or_had_no_room_for_every_address` in `evidence`, and `no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered` in `controller`.
