# A liar crowded out another cell's unconfirmed flood

**Found by** reading the code.

**How it showed** Sixteen forged floods in one cell hid a smaller one in another cell from the region's status, and so from a policy with `unconfirmed = true`.

**Cause** Routers took turns within each judge's list, but the lists were merged by size.

**Fix** Each judge sends its list in the order of turns, and judges take turns too.

**Test** `a_liar_that_fills_one_judges_list_pushes_no_other_judges_flood_out_of_the_status`.
