# A range had to pass the limit of the block around it

**Found by.** Playing the rig's tests with [other seeds](../tests-that-passed-by-luck.md).

**How it showed.** UDP with twice the ceiling of a /23, on two /24s on either side of a /20's edge, had no name. Some range of five had none on all 24 seeds, and the test passed only on its own.

**Cause.** Ranges were sought only in a block that passed its own limit without its busiest hosts. A /16 needs 1.2 million packets a second, where the range needs 850,000.

**Fix.** Ranges are sought from a host's limit. Each is still held against its own. They are now named in about a second, where those that were named took 2 to 8.

**What that broke.** With one piece named early, the first /24 of the next was named as its fringe, and the other three never were, on 2 seeds of 8. A fringe inside a range's piece now gives way to that piece.

**Test.** `a_range_across_the_middle_of_a_wide_prefix_is_held_against_one_limit`, in the rig.
