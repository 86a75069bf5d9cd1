# An operator's filter counted for every flood, and on the page for none

**Found by** an independent tester.

**How it showed** Under a standing filter for UDP from port 11211, a SYN flood was `protected: true` in its messages. A flood that a filter did stop read "not mitigated" on the page, beside "Dropped 100%".

**Cause** A row did not say what its rule can match. The server took a person's rule to serve all, and the page had its own copy of that test, which took it to serve none.

**Fix** A rule's row lists the vectors that it can match. The server judges each attack once, and the page shows that. See [the decision](../what-counts-as-protected.md).

**Test** `a_flood_is_protected_only_as_far_as_rules_that_were_taken_are_known_to_match_it`, and in a browser "a person's filter is shown for the floods that it can match".
