# The victim's own traffic made working rules fail

**Found by** an independent tester, on 0.8.0.

**How it showed.** A mined rule dropped all of a UDP flood on a game server. When the flood shrank to the size of the game, the victim was diverted.

**Cause.** All packets of the flood's class that a router forwarded counted as passing.

**Fix.** A router counts for no more than its rise, less what it drops. The rises are the attack's `entrance_rates`, which only cap the figure, so a liar that inflates them gains nothing. A router that is not among the 32 listed counts as before.

**Test.** `the_victims_own_traffic_makes_no_rule_fail_and_hides_no_failure`.
