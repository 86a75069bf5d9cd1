# After a restart, an end was dated by the cell that the flood left first

**Found by** an independent test, run by a model. Its random campaigns lost 11 floods in 35 restarts of all servers.

**How it showed** Eight hosts were flooded through one cell for 3 s, and through another for 20 s. All servers were down from 19 s to 24 s. Four of the eight attacks were recorded as ending at 3 s.

**Cause** A new judge dates an end by what the collectors remember. It asked only those of the first group in which it had a quorum.

**Fix** It asks every sender that has more than f routers of one of its groups, and takes the latest date. All eight now end at 20.0 s.

**What did not work** Nothing else was tried.

**Cost** None. The end already waited until every such cell had been heard.

**Test** `a_new_judge_dates_an_end_by_the_cell_that_the_flood_left_last`.
