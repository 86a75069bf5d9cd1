# Renaming a customer undid the operator's orders

**Found by** an independent tester, before any release had it. A customer was renamed in mid-flood. Five seconds later a dismissed false alarm was blackholed, and so was a victim that the operator had released.

**Cause.** A change of customer ends an attack and begins another. A dismissal or confirmation names the first attack's id, and a release covers only attacks that began before it. So the second attack was free of all three.

**Fix.** An attack is not handed over while such an order about it stands. Once a release expires, the handover follows, dated by the change. The full cure is for orders to follow the attack. That needs a link from each successor to its predecessor in the ledger, the API and the controller, and was not built.

**Still open.**
- While the order stands, the former customer reads the attack and the next one sees none. A dismissal stands for as long as the attack is open, even once outgrown. `known_bug_an_attack_under_an_order_stays_with_the_former_customer` shows it.
- An acknowledgement does not pass to the successor. Waiting for those too would keep most real attacks with the former customer.
- An order that reaches the log just after the handover, from an operator who had not seen it yet, covers only the first attack.

**Tests.** `a_change_of_hands_undoes_no_dismissal_confirmation_or_release`, `an_attack_is_handed_over_once_its_release_has_expired`, and the opposite case, `an_order_that_decides_nothing_for_an_attack_keeps_it_from_no_customer`.
