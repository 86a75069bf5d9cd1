# A replay judged the past by later rows

**Found by** an independent tester.

**How it showed** One server of three was down while a row of expected traffic stood, and returned after it had gone. The traffic was recorded as an attack. Likewise a carpet was recorded again as two halves, one of them for a customer who got those addresses only later.

**Cause** A replay goes by the present configuration, and the fold believed it although two owners had watched that time live.

**Fix** [A stale owner yields to a current one](../a-stale-owner-yields.md). A server that was away does not know the versions that it missed, so any change since a replayed flood puts that run in doubt. A replay of time that nobody watched still goes by the present rows.

**Test** `a_replay_by_a_later_prefix_list_does_not_record_a_carpet_again`.
