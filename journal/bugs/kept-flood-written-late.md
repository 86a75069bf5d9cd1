# A kept flood could take 0.6 s to reach the disk

**Found by** a review of the simulator's checks, by a model.

**How it showed** A server that was alone with a flood lost it if it died within 0.6 s. A quarter of a second is promised.

**Cause** Two waits of 250 ms added up: one for the commit, and one since the last write, which a rising peak may have caused. Each also ran to the next tick.

**Fix** The first floods do not wait behind a peak, nor for a commit once the quorum is known to be lost. Both waits are 200 ms. The simulator now owes a flood after 260 ms.

**What did not work** Nothing else was tried. No write can be instant, so a server that dies sooner than promised still loses what only it has heard.

**Cost** The file is rewritten up to five times a second, not four. A commit that takes over 200 ms causes a write.

**Test** `a_flood_is_written_within_a_quarter_of_a_second_whatever_was_written_before` and `the_first_of_an_outage_is_written_in_its_tick`, in `crates/node/tests/node/kept.rs`.
