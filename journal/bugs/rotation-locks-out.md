# `senders_behind` read 0 before any sender had asked

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A script went on to `rotate finish` at once, and eight vantages never got their keys.

**Cause** The gauge counted senders that had asked for the new revision, once a second.

**Fix** It counts those that have not shown that they have it, from the moment that the log names it. A sender leaves the count after a minute of silence.

**What did not work** Dropping silent senders from the table would have put them back with each revision, and held the gauge up for a minute each time. They stay, uncounted.

**Cost** An entry for each sender that a server judges.

**Test** `a_sender_is_behind_from_the_moment_of_a_revision_until_it_has_it_or_is_down`.
