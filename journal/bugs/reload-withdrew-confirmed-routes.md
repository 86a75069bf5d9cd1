# A reload withdrew confirmed routes

**Found by** an independent test, run by a model.

**How it showed** Under a policy with a threshold, a new `rate_bps` or a dropped `never` entry withdrew all that was confirmed, in mid-attack. By reading, a carpet of over 200 pieces could never be confirmed.

**Cause** A zone was approved only if each of its present pieces had been proposed, in the same words. The order holds a bounded number of pieces.

**Fix** Zones are cut along what was approved. That stays, and the rest is proposed. A rule is approved whatever its rate, as it already was with no threshold. An order holds 2,000 proposals.

**What did not work** On paper: approving a whole zone if any piece was proposed. Dropping a `never` entry would then blackhole addresses that nobody had been shown.

**Cost** Beyond 2,000 proposals, the rest needs a second `confirm`.

**Test** `a_confirmed_rule_takes_a_new_rate`, `a_confirmed_blackhole_stays_and_what_new_rules_add_to_it_is_proposed`, `a_confirmation_of_some_pieces_leaves_only_the_others_proposed`.
