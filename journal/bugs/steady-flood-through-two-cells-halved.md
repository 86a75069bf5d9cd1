# A steady flood through two cells read half its size

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** With five servers, 79 to 98% of reads gave one cell's part alone. The [fix for a flood that moves](moved-flood-doubles-size.md) had brought it in.

**Cause.** Cells are added only if they had the flood at one time. A cell's start came from the window that confirmed it, which slides, so a cell with an older word seemed to have lost the flood before the other got it.

**Fix.** A judge keeps each cell's earliest start for as long as that cell confirms the flood.

**What did not work.** The first fix was tested with dates that were written by hand, and so never met a sliding window.

**Cost.** None known.

**Test.** `a_cell_whose_word_is_newer_is_still_added_to_the_others`, in `crates/judge/tests/sizes.rs`.
