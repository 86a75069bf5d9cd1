# An adopted flood ignored samples from before its adoption

**Found by** an independent test, run by a model.

**How it showed** With exports 3 s late, a collector restarted near a flood's end. The end was dated 7 s early. Flow caches did the same.

**Cause** An adopted track kept no tallies from before its adoption, and reported the flood absent.

**Fix** It keeps them. Once calm has been heard, a flood in those gets a closed run of its own. That waits for the calm, so old samples change no decision to end.

The same scenes showed a second fault. The new run began together with the restarted key's log, so any risen service seemed to have come with the flood, and became a part of it: 354,000 packets a second for 30,000. No parts are now sought for an adopted flood.

**What did not work** Judges are left out, since their tapes tell of that time.

**Cost** A part is missed if the only collector dies in the flood's first half second.

**Test** `queued_samples_from_before_an_adoption_date_the_floods_end`, its like for cached flows, and `a_restart_makes_no_part_of_a_flood_out_of_a_service_that_came_later`.
