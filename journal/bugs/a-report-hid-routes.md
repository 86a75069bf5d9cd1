# A report hid routes that were in force

**Found by** an independent tester.

**How it showed** A blackhole beside four rules was "1 more", and a released diversion looked current. A manual blackhole and a diverted false alarm read "No attack is on record". A blackhole that an output took after a short flood was left out. A diverted attack read "0 B (0%)" dropped.

**Cause** Routes were found only through attacks, listed oldest first without their ends, and dropped from the list whenever they did not count as protection.

**Fix** Blackholes and diversions come first, each with its length. A route that came too late is listed, and does not count. Routes for none of the attacks have their own table, and false alarms are counted. A policy's route that other customers share stays hidden, since it would tell of their attacks.

**Cost** A report now reads the withdrawn routes of its whole period, even if it has no attack.

**Test** `a_route_is_listed_once_with_its_attack_or_else_by_itself`, `a_route_for_no_attack_is_shown_if_it_is_the_customers_alone_or_a_persons`, `a_route_that_came_too_late_is_listed_for_its_own_attack_and_protects_nothing`, and the page's `sums.test.js`.
