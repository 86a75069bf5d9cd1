# A late run lost its part beside a lull

**Found by** the test of late replays, in 4 of 4,000 histories. Up to 1.6 s of a flood was in no attack. The rig then lost 16 s of one whose victim's next flood had forced its end.

**Cause.** Where a late run had a pause between two attacks, only the pulses that lay wholly between them were kept. One that ran on from the first attack, or into the second, was dropped. Also, a late run counts for nothing in a lull that another owner has listened to, and an ended attack's calm passed for such a lull even if most of it was silence.

**Fix.** Such a pulse is kept if it is longer than the error of dating. A lull counts only against a run that could have spanned it, and never against a replay's.

**Tests.** `a_replay_that_comes_after_a_forced_end_loses_no_part_of_its_flood`, and the three fixed seeds in `a_late_replay_delays_no_alarm_and_gives_the_record_of_a_prompt_one`.
