# Large split cells sent most of their samples twice

**Found by.** The drill of 100,000 vantages.

**How it showed.** Carpets were named seconds late, or only after their floods. We counted excerpts by their reason, in a drill of 20,000 vantages in eight regions, on eight busy cores.

| excerpts a second | before | after |
|---|---|---|
| Whole repeats that a judge had asked for | 31,900 | 13,400 |
| First ones of a carpet's /24s | 12,400 | 1,100 |
| Steady ones | 21,000 | 27,400 |

**Cause.** A server reads four lanes in turn, so a round of hundreds of pages comes shuffled. A page was given up after 30 ms or 64 others, and one gap makes a router repeat everything.
Each early page was also copied, and taken twice. A carpet on a /20 was forwarded again for each /24, and floods on two or three hosts for their /16.

**Fix.** Where over 128 routers may lie, a collector's page waits 240 ms for its turn, and is taken once. An even part of a forwarded block waits 1.2 s, and for as long as a named carpet explains it.
Each router has one vote on what is even, and twice the sender's share of liars must vote. Up to seven loud hosts are left out of their blocks.

The weighers went from 2.4 to 1.85 cores, and carpets were named in 0.2 to 1.3 s in place of 1.4 s and more. Those are single runs, from before the change for loud hosts.

**The full drill still fails.** Each row is one run on 32 cores. "Wait" is how long the host kept those cores waiting, so the rows do not compare well.

| code | wrong verdicts | missed deadlines | p50 / p99, ms | available | cores: servers; generator | wait |
|---|---|---|---|---|---|---|
| These changes | 1 | 129 | 143 / 1,003 | 98.74% | 13.2; 12.9 | 25 s |
| And a busy judge withholds its runs | 0 | 13 | 121 / 171 | 99.89% | 12.2; 12.7 | 1 s |

The weighers' profile is flat, and goes by the number of excerpts and progress items.
Untried: telling a twin to stop, one progress for all level routers, and only counting a key's excerpts until more than f routers show it.

**Cost.** Liars can delay floods on four or more /24s of one /20 by 1.2 s, in such a cell (argued). A page that is really lost delays the next by 240 ms.

**Test.** `a_large_cell_is_not_sent_each_part_of_a_wide_carpet_and_liars_hide_no_narrow_one_that_way` in the rig, and `a_large_round_that_is_read_one_lane_after_another_loses_no_page`.
