# A split number passed where all rows were as long

**Found by** an independent test of the lists, run by a model.

**How it showed.** With a last column of notes that the rows left off, and `400,000` in each, every ceiling was 400.

**Cause.** Rows of one length were taken as proof that each had all its fields. They prove nothing: a row with a note and a row with a split number are as long.

**Fix.** A rate of up to three digits, or a guard of one router, is refused with its line if a number follows it in a column that is not read.

**What did not work.** Applying that to every numeric column would refuse clean rosters that have a rack's number beside the router's. A split router number shows as a duplicate anyway.

**Cost.** A list with an unread column of numbers straight after `vantages` must move that column, if some guard is one router. So must one with it after a rate under 1,000.

**Test.** `names_the_line_and_the_cause_of_a_bad_row`, of the prefix list.
