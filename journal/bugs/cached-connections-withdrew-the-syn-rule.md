# Cached connections withdrew the rule for bare SYNs

**Found by** an independent tester, before the release. 0.8.0 did not have it.

**How it showed.** Behind flow caches, a SYN flood on a web server lost its rule and got no other.

**Cause.** A connection's record has SYN among its merged flags, and since [guesses shape no rule](a-guess-shaped-a-rule.md) its length was unknown. So the record might match the rule, and in the calm that counts as a match.

**Fix.** The rule for bare SYNs is judged by a record's mean length again, as the fixed rules are, also once ports are cut from it.

**Cost.** As in 0.8.0, a client whose SYNs are bare shows only by a record that has nothing else. Sampling gives such records. A cache that sees every packet does not.

**Test.** `the_rule_for_bare_syns_stands_beside_cached_connections_unless_their_syns_are_bare`.
