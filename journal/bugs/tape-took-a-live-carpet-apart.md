# A tape could take a live carpet apart

**Found by** a random campaign in the rig, written by a model.

**How it showed** After one twin had stood still, an open /22 ended in mid-flood, and its four /24s began.

**Cause** A playback that joins a carpet in mid-flood can name its blocks first. The live tracker adopted those.

**Fix** A playback waits for the wider keys, as a returning judge does. It gives out neither the runs that ended before the tapes began, nor unfinished blocks of a live carpet.

**What did not work** The wait does not suffice, since whole excerpts come up to 7 s apart. In 36 scenes, the blocks on record fell only from 22 to 16. Most of the rest come from the live tracker, which does not wait when only some senders return.

**Cost** A block that has a flood of its own inside such a carpet gets its date from the live tracker alone. The fix also [lost a carpet that widened](widened-carpet-lost-its-past.md).

**Test** `a_paused_twins_tape_does_not_take_a_live_carpet_apart`.
