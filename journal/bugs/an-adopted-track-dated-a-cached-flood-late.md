# An adopted track dated a cached flood late

**Found by** tracing the runs of the stories in which [a replay's earlier start was dropped](a-replays-earlier-start-was-dropped.md).

**How it showed** Behind flow caches, a live owner missed the first 15 s after an outage for some victims. A flood from 91 to 98 s was dated from 97.3 s, and the replay then recorded the rest as a second attack.

**Cause** The victim's previous flood had ended in owed time, so the ledger handed it over. A track that adopts a flood listens from that moment, and dated no run before it. But the caches then still held a timeout of older traffic, whose samples went to that track alone.

**Fix** When an adopted track sees its flood, it seeks the start in all the samples that it has. The search stops at a pause, as for any flood.

**Left open** The track tests no time before the adoption until it has decided on the time after. So a flood that is still in the caches is named up to a timeout late, and of several such floods only the last is named live.

**Test** `a_cached_flood_that_began_before_its_victim_was_adopted_is_one_attack`, which finds four attacks for three floods without the fix.
