# A queue that stood level for 15 minutes supported clear

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** A delay that had slowly grown to 3 s was forgiven. In turn, an operator had no quicker cure for an uptime that had stood still.

**Cause.** A level lag was taken for the clock's own.

**Fix.** It now only stops moving dates, also across a restart. `relearn --force` forgives any lag at once.

**What did not work.** Nothing else was tried.

**Cost.** A router whose clock has lost time is `late` until that order, or for three hours for each second.

**Test.** `crates/flow/tests/all/slews.rs`. Two tests that pinned the forgiveness now ask for the order, or for no clear.
