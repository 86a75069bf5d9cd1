# A carpet that narrowed inside its block never ended

**Found by** an independent test of detection, run by a model.

**How it showed.** A flood on a /20 narrowed to a /23. The /20 stayed open with a size of 0, and the /23 was never named.

**Cause.** A claim said for how long its block had been calm. Any carpet in the block reset that.

**Fix.** That figure is now about the whole block alone. Beside it, a claim lists when each narrower carpet was last seen. So each carpet ends, and is dated, by its own flood.

**What did not work.** Nothing else was tried.

**Cost.** One byte in each claim, and about 10 or 22 for each carpet.

**Test.** `a_carpet_that_narrows_inside_its_block_ends_and_what_is_left_begins`, in `lab/replay/tests/traps/carpets.rs`.
