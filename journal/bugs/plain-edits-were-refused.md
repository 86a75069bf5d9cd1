# Plain edits were refused

**Found by** an independent test, run by a model.

**How it showed** `exempt=no`, a guard in another zone and a cell named like its region got 409. A column "subnet name" was taken for lengths.

**Cause** The check for emptied columns compared values, and these equal the defaults. The check for lengths matched any name with "subnet".

**Fix** An edit notes which of those columns a row gives, and a hub sends other zones an empty guard. Columns of names are no lengths. Repeating the removal of a nested row still exits 2, since it looks like the removal of a row that never existed.

**Cost** Not measured.

**Test** `a_column_that_is_given_is_not_lost_and_a_name_is_no_length`, `a_guard_moves_to_another_zone`.
