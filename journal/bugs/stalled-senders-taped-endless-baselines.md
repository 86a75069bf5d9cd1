# Senders that stood still lost the floods of their first seconds

**Found by** an independent test, run by a model.

**How it showed** All senders of a split cell stood still for 20 s. A flood that ended 14 s before they woke had no attack on its victim.

**Cause** An excerpt divides its key's shared baseline among the routers of the rise. A rise knows only the routers that have samples young enough for the live pages. Here it knew none, so the division was by zero, and the tape had the highest possible baseline.

A busy key also learned the old samples at once, before the tape was written. Its flood read 13% low, and a later one read 22% low and was named 0.6 s late.

**Fix** A tape's excerpts divide by the routers that are on the tape. A risen key learns nothing in the first second after a stall. It then passes over the routers whose old samples went only onto the tape, since no judge answers for those.

**What did not work** We first took the learning for the whole cause. Mending it saved no flood, and only a print of the tape showed the baseline.

**Cost** A key that rises in a stall of over 10 s does not learn that time.

**Test** `a_split_cell_records_a_flood_that_ended_long_before_its_paused_senders_woke` and `paused_senders_do_not_learn_a_flood_that_is_too_old_for_their_live_pages`.
