# A resumed stream skipped the verdicts of a zone that its hub had not copied

**Found by** reading an earlier fix of streams that begin in a cut.

**How it showed** A stream began at a hub with an empty disk, while a zone was cut off. After it reconnected, it began at that zone's end.

**Cause** The cursor had no part for the zone, and only the connection knew when the stream had begun.

**Fix** The cursor carries that epoch.

**What did not work** Asking for the whole history instead would give the reader old attacks as news.

**Cost** Such a resumed stream reads the zone's copy from its start.

**Test** `so_it_does_at_a_hub_that_has_started_in_the_cut_even_with_an_empty_disk`.
