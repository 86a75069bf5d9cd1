# A deaf twin hid a new customer's flood

**Found by** an independent tester.

**How it showed** In a split cell, one collector of a pair got no datagrams from the servers while a prefix was added. A flood on that prefix got no attack, and the region read clear throughout.

**Cause** The collector dropped the new prefix's samples before it relayed them. Its pages named no version, so the owners went on reading it, and took its calm.

**Fix** Marks and link pages name their sender's version and list. Two seconds after a version that protects more, a sender without it vouches for no calm, is read only for want of a twin, and its routers count as unwatched. The fold cuts a whole cell's watched time in the same way. Such a sender still names floods on the prefixes that it knows.

**Test** `a_flood_that_senders_do_not_know_to_protect_is_named_or_unwatched_and_never_clear`, `a_twin_that_knows_the_prefix_is_read_in_place_of_one_that_does_not`, and for the opposite case `edits_that_senders_take_a_second_late_blank_nothing`.
