# A held Flowspec rule kept the same host's next flood from its rule

**Found by** an independent test of the clients, run by a model.

**How it showed** With a full budget, a memcached flood's rule stayed queued behind that of an NTP flood which had ended.

**Cause** A rule that a new attack only kept had that attack's rank.

**Fix** It ranks as held, unless the two attacks share a vector.

**What did not work** It first ranked as held unless it matched all of the new attack. A test of that fix, run by a model, had NTP return with SYNs, and a far smaller attack took the NTP rules' places.

**Cost** None known.

**Test** `a_rule_that_is_only_held_yields_to_the_same_victims_next_flood`.
