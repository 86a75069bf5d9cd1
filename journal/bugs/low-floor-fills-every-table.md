# One prefix's low floor filled everyone's table

**Found by** a review, done by a model. One idle prefix got `floor_pps = 2000`. The followed keys went from 547 to 18,604, which filled the table.

**Cause.** Samples were thinned before their prefix was looked up, so all were thinned and counted by the lowest limit of any prefix.

**Fix.** Each prefix is followed by its own limits.

**Checked** on a real collector: with and without the low floor it took the same CPU time, to a tenth, and a flood above that floor was named.
