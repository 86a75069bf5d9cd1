# A restarted server added a carpet's parts

**Found by** an independent tester.

**How it showed** One server came back just over 2 s after carpets on /22s had ended. Some of their /24s were then recorded beside them.

**Cause** Repeats gave the new owner only the last samples, which were too few to name the /22. The fold knew such runs for parts only while it held the carpet's own.

**Fix** [A stale owner yields to a current one](../a-stale-owner-yields.md).

**Test** `an_owner_that_starts_as_carpets_end_adds_none_of_their_parts`.
