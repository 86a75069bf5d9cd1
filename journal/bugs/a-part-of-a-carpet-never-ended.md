# A carpet held its part's attack open

**Found by** an independent test, run by a model.

**How it showed** A flood of 5 s on a /24 stayed open for as long as a thin carpet on its /21.

**Cause** A part takes its share of the carpet too, and only hosts were excused for that.

**Fix** Parts are excused too, once the carpet has been seen to outlast their naming. When a part ends, the carpet takes it back at once.

**What did not work** With the excuse alone, the end waited 14 s for a narrower name for the same share. A part that was still released was then named again by chance.

**Cost** A part that lasts under 2 s can be dated up to 2 s too long.

**Test** `nor_does_a_carpet_hold_that_of_a_part_open`.
