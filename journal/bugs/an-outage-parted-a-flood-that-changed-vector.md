# An outage parted a flood that changed its vector

**Found by** an independent tester, who was asked to break the ends that wait for replays.

**How it showed** After 18 s without servers, 10 to 14 of 16 open attacks had ended, and a second attack had opened on each victim. Orders belong to an attack, so 14 released victims were blackholed again.

**Cause** The first live run after the outage had another vector and began after a gap, so the fold took it for the victim's next flood. That ends the wait of the open attack, before the replay can show that there was no pause.

**Fix** While both floods touch time that is being replayed, the open attack takes in the second. When the replay is done, the fold parts them if the flood did pause. Making the second wait was the other way, but a new attack must never wait for a replay.

**Test** `an_open_attack_takes_in_another_vector_after_a_gap_until_the_replay_says_whether_it_paused`.
