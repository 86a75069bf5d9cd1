# The rules of ended pulses and stopped vectors filled the budget

**Found by** an independent tester, on 0.8.0.

**How it showed.** Ten pulses of different lengths left ten mined rules on one host, and another customer's flood got none. In a closed-loop run with room for four rules, four of 13 pulses never got a rule.

**Cause.** An earlier attack's rule had the rank of the victim's open attack if they shared a vector. And within one attack, a vector's rule kept its rank until its packets had been absent for a whole hold.

**Fix.** Both rank like a route in hold-down. They stay while there is room, since they may be hiding a flood. A vector counts as stopped only on the evidence that a withdrawal needs, and only while the flood shows another, so a pause frees no place.

**Test.** `the_rules_of_a_victims_ended_attacks_give_way_to_any_open_attacks` and `a_vector_that_has_stopped_gives_its_place_to_the_next_but_not_in_a_pause_or_once_one_has_returned`.
