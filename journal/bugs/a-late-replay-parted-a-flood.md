# A late replay parted a flood, or came after its end

**Found by** an independent tester, in four ways. A cut of 5 s, or of one guard's router, recorded a flood as two attacks in a row. A cut of 2.7 s dated one up to 2.5 s late. And a flood that passed while three of five senders were cut off kept two fifths of its size.

**Cause.** Whatever lay before an open attack's first date was another attack, and an end did not know that samples were still to come.

**Fix.** Late runs extend an open attack backwards, and [its end waits for time that is owed](../an-end-restates-its-attack.md).

**Tests.** `a_late_replay_delays_no_alarm_and_gives_the_record_of_a_prompt_one`, `crates/runs/tests/runs/debts.rs`, and `a_flood_keeps_the_part_before_its_judges_returned` for whole links.
