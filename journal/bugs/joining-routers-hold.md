# Routers that had just been added kept every attack open

**Found by** an independent test of detection, run by a model.

**How it showed.** Ten routers were added to a cell of eight, and did not export yet. The region read clear, but no attack ended.

**Cause.** An end needs half of the cell. Only the judge of links was told which routers were new.

**Fix.** The judge of victims is told too, and does without them for the same ten minutes.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `no_end_waits_for_routers_that_have_just_been_added`, in `crates/judge/tests/ends.rs`.
