# One flipped bit dropped the rest of an outbox

**Found by** an independent test, run by a model.

**How it showed** Seven of eight kept floods were lost, and nothing was logged.

**Cause** The first bad frame passed for a torn end. A file that was written whole had only one frame.

**Fix** The reader seeks the next whole frame, and the collector logs the damage. A whole outbox has a frame for each run, and a tape for each page. Runs that were active before the damage count as unheard from there.

**What did not work** Nothing else was tried.

**Cost** Some 50 bytes for each run or page.

**Test** `a_flipped_bit_costs_one_run_at_most`.
