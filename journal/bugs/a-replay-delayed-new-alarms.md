# A replay delayed new alarms

**Found by** an independent tester. After a minute's outage of the servers, each flood that began while the replay lasted was named over 3 s late.

**Cause.** An attack's start could never change, so owners held their live runs back until a replay could no longer date them earlier.

**Fix.** [An end restates its attack](../an-end-restates-its-attack.md), and nothing holds a begin.

**Test.** `a_late_replay_delays_no_alarm_and_gives_the_record_of_a_prompt_one`.
