# One liar made a service on two links an alarm

**Found by.** A review of the limits.

**How it showed.** In a cell of seven, short UDP to scattered addresses on two links raised an alarm if one liar claimed the same.

**Cause.** Only short UDP that was aimed at one block needed f + 3 witnesses.

**Tried, and taken back.** All short UDP was made to, since a false attack is worse than a region that reads unknown. That narrowed promise 3, and a reviewer showed that the scenes below exist at every count, so it only moved the line. The case stays open.

**Two scenes with the same reports.** In one, a harmless service raises short UDP on links 1 and 2, and the liar on link 3 claims a like rise. In the other, a flood raises links 1, 2 and 3 by that much, and nobody lies. The first is owed no alarm. The second is on over a third of the links, and was owed one. No judge can give both answers.

**Its cost.** Scattered short UDP on only f + 2 honest links of a small cell read unknown, and raised no alarm. Aimed short UDP does so still.

**Test.** `in_a_small_cell_a_service_on_two_links_and_a_liar_raise_no_alarm`, in the judge, whose third row expects the alarm.
