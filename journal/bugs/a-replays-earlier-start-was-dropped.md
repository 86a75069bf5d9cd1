# A replay's earlier start was dropped

**Found by** the property that each second of each flood is in an attack or listed as unwatched, on seeds 30, 59 and 62.

**How it showed** After a restore, 6 and 7.5 s of floods behind flow caches were in no attack, and their time read as watched. So was one second of a flood from busy senders.

**Cause** The first guess was that the restored owner was cold. But the replay had found each flood whole. The live owner had seen only its later part, and that attack had ended before the replay's run came. The fold forgives a slow owner a start that is earlier by as long as it took to confirm the flood, up to 11 s, and drops that part as an error of dating. Behind flow caches every run takes that long. Replays were exempt from the rule only beside an open attack.

**Fix** A replay's start has the ordinary error of one second, beside ended attacks too. What it finds before one is recorded as another attack, since [an end is final](../an-end-restates-its-attack.md).

**Test** `what_a_replay_finds_before_an_ended_attack_is_recorded_however_late_it_was_confirmed` in the fold's tests, and `a_restore_behind_flow_caches_loses_no_flood` in the rig.
