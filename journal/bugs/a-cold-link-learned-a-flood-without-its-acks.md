# A cold link learned a flood while its acks were lost

**Found by** a review of the journal.

**How it showed** A relayed link with no baseline took a flood for its normal.

**Cause** Only an ack tells it of victims, and a note alone let it learn. An ack also spoiled only the lesson under way, and not the one that waited for a note.

**Fix** A note's word that no alarm is open counts only beside an ack, unless notes have come alone for 3 s. Such an ack spoils both lessons.

**Test** `nor_does_it_learn_from_a_note_that_comes_while_the_acks_are_lost`.
