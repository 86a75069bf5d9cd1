# An adopted track dated a cached flood late

**Found by** tracing the runs of the stories in which [a replay's earlier start was dropped](a-replays-earlier-start-was-dropped.md).

**How it showed** Behind flow caches, a live owner missed the first 15 s after an outage for some victims. A flood from 91 to 98 s was dated from 97.3 s, and the replay then recorded the rest as a second attack.

**Cause** The victim's previous flood had ended in owed time, so the ledger handed it over. A track that adopts a flood listens from that moment, and dated no run before it. But the caches then still held a timeout of older traffic, whose samples went to that track alone.

**Still open** The replay records what the live owner misses, so the flood becomes two attacks that adjoin.

**What failed** Letting an adopted track seek the start in all the samples that it has. That gave one attack here. But in seed 57 of the property it joined a flood of 0.6 s to the one before, whose attack had ended, and the fold then recorded nothing of the short one. A loss is worse than a parted flood, so it was taken back.

**Test** `known_bug_a_cached_flood_that_began_before_its_victim_was_adopted_is_two_attacks`.
