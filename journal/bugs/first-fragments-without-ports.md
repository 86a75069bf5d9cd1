# First fragments without ports counted as later ones

**Found by** an independent tester, on 0.8.0.

**How it showed.** For a flood of pings in two fragments each, `filter` said that `--fragments` matched 100%. After a first fix it said 0% for both kinds, and that the samples could not tell.

**Cause.** Only ports told a first fragment from a later one, although an sFlow header shows the offset.

**Fix.** Such a sample has a flag for it, in a bit that only TCP uses otherwise. A flow's record can hold both kinds, so it stays unknown.

**Test.** `a_header_that_is_cut_off_anywhere_misleads_no_rule` now wants a known outcome for every rule on a whole header.
