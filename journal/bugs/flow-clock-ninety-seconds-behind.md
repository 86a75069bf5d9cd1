# Flows 90 s behind their header read far too small

**Found by** an independent test, run by a model.

**How it showed.** 400,000 packets a second read 22,000, and the attack stayed open.

**Cause.** [A second clock](flow-clock-behind-its-header.md) was assumed only from two minutes on, but the watermark waits for 65 s.

**Fix.** It is assumed from the longest timeout on, if the session has never been prompt.

**What did not work.** Nothing else was tried.

**Cost.** A queue of over a minute that is there at a collector's start passes for a second clock.

**Test.** `flows_whose_clock_is_far_behind_their_headers_count_as_recent`, now also at 70 and 90 s.
