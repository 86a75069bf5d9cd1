# A hidden cap on samples did not show on a link with few destinations

**Found by** the decoder's author, a model.

**How it showed.** A flood of 25 times read as 1.25 times, and supported clear.

**Cause.** [The test for a cap](hidden-sample-cap-read-clear.md) needs many destinations to vanish at once. It had been argued that nothing else tells a cap from a busier link. But random samples vary, and capped ones do not.

**Fix.** `evenness.rs` takes the dispersion of the samples in 16 windows of 100 ms. The router abstains if that is under 0.075, where it used to be over 0.5, and its samples are a tenth more than usual.

**What did not work.** The packets that the samples stand for are just as even at a router that declares its drops. So windows with samples that were made up for do not count.

**Cost.** It takes 2 s, and gives unknown, not the attack. A router that takes every Nth packet abstains while one steady stream fills its link. A cap that is reached at the collector's start is not seen.

**Test.** `a_hidden_cap_shows_on_a_link_with_few_destinations` in `crates/flow/tests/all/weights.rs`.
