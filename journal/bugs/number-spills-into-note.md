# Half of a number passed for a note

**Found by** an independent test of the lists, run by a model.

**How it showed** The header ended in a column of notes, which the rows left off. `400,000` was read as a ceiling of 400 with the note `000`.

**Cause** Only a row that is longer than the header was searched for a split number.

**Fix** Where rows differ in length, a whole number that is followed by one in an unread column is refused with its line.

**What did not work** The first fix counted fields, and such a row has just as many as the header.

**Cost** A note that is a bare number needs rows of one length. [Rows of one length](split-number-in-rows-of-one-length.md) needed another fix.

**Test** `names_the_line_and_the_cause_of_a_bad_row`, of the prefix list.
