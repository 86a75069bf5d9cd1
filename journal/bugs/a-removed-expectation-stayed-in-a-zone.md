# A removed expectation stayed in a zone

**Found by** an independent tester.

**How it showed** After 4,000 rows of expected traffic had ended, the removal of an older row never reached a zone that had missed it. A flood of that traffic was excused there.

**Cause** A change that misses a zone ranks just above the row's old write, and the ended entries with the lowest stamps were dropped first. So the removal was dropped by the very version that made it.

**Fix** When a hub removes or shortens a row, the zone notes the row's latest expiry, and keeps the entry until then. Other ended entries go in the order of their versions. The new order alone would have failed at the next long cut.

**Cost** With 15,000 such entries, a zone refuses new rows, but never a removal. The notes follow the stored writes only if there are any, so every version that 0.8.0 made keeps its digest.

**Test** `a_removal_is_kept_for_as_long_as_its_row_could_stand_in_another_zone`.
