# Rows above a list's header were dropped

**Found by** an independent test of access and limits, run by a model.

**How it showed** A list that was sorted with its header lost the rows before it, and their floods read clear.

**Cause** All above the header was taken for a title.

**Fix** A line above it that has a valid key, and every required column, is an error that names the line.

**What did not work** Reading such rows was considered. A title may hold a prefix too, so it would be a guess.

**Cost** None.

**Test** `names_the_line_and_the_cause_of_a_bad_row`, `a_typed_list_reads_as_a_clean_one`.
