# A replay called time watched before its floods were recorded

**Found by** CI, in seed 8 of the property of debts, whose story ends in the middle of a slow replay.

**How it showed** Three floods were in no attack, and their time read as watched.

**Cause** The fold records no past flood while owed time could still add to it. A replay reported time as watched as far as it had given out its runs, and so also that of its last floods, which the fold still held.

**Fix** A replay reports no watched time from the start of a flood that the remaining debt still touches. If the server crashes just then, those seconds can stay listed as unwatched although their floods are recorded.

**Test** Seed 8 of `each_second_of_each_flood_is_in_an_attack_or_listed_and_what_the_rings_hold_is_not_listed`.
