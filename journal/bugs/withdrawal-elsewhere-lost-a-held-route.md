# A BGP peer lost a held route after a start with an old folder

**Found by** an independent test, run by a model.

**How it showed** In one of 122 rounds of random faults. Its seed repeated it in both further runs.

**Cause** A start ignores a reported route that the folder lists as withdrawn. It knew that by prefix, action and date, and not by output. Outputs that get a route at one moment share its date, so a withdrawal at a former ExaBGP neighbor hid the route at the speaker.

**Fix** The output must match too.

**What did not work** The new community and the cut from the cluster in that round were suspected, and had no part in it.

**Cost** None known.

**Test** `a_withdrawal_at_one_output_says_nothing_of_the_same_route_at_another`.
