# A flood through a cell's largest links read clear

**Found by** an independent test of [a fix](few-links-were-late-or-missed.md), run by a model.

**How it showed.** The three largest of 12 links got nine times their usual mix, so the cell's sum grew sevenfold. The region read clear.

**Cause.** The usual mix must triple the average link as well as the sum, so that a crowd on large links raises no alarm. A rise that passed only the second test counted for nothing.

**Fix.** Such a rise denies the clear, so the region reads unknown.

**What did not work.** An alarm was dropped on paper. A tenfold crowd on two of those links and one liar give the same reports, and the evaluation holds that crowd to be harmless.

**Cost.** A crowd that triples its cell's sum reads unknown too. The reason that is shown says that too few vantages are heard, which is not the cause.

**Test.** `a_rise_that_triples_the_cell_through_its_largest_links_is_never_clear` in `crates/judge/tests/links.rs`.
