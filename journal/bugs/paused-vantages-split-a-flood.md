# A flood became two attacks if its vantages stood still

**Found by** an independent test, run by a model.

**How it showed** After a stall of 15 s, floods were cut about 9.6 s before its end.

**Cause** Live pages reach one window back. Their attack was recorded first, and the tape's earlier onset made another.

**Fix** A judge holds back a run that it finds over 2 s after its last sight, while tapes are announced or being played.

**What did not work** We did not hold floods that go on, since the region could read clear meanwhile. Those are still dated at most 10 s back.

**Cost** A liar can delay the record of such a past flood by 20 s.

**Test** `a_flood_of_which_paused_senders_send_only_the_end_live_is_one_attack`.
