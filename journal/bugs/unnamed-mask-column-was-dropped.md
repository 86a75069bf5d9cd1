# A column of masks with no name was dropped

**Found by** an independent test, run by a model.

**How it showed** A heading that was merged over address and length made a /16 a /32.

**Cause** Columns with no name were passed over.

**Fix** A number in an unnamed column just after the key is refused, with its line.

**What did not work** Refusing every unnamed column that holds data would refuse notes and row numbers, which do no harm.

**Cost** None.

**Test** `a_column_that_is_given_is_not_lost_and_a_name_is_no_length`.
