# A flood on whole links was lost if it ended while no judge could record it

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** With all servers killed for 20 s, two floods with no victim left no record. So did one that only a server had heard which never returned.

**Cause.** Link reports say only what is so now, and senders kept none.

**Fix.** Senders keep [spells](../spells.md). A victim's flood that only such a server had heard was already safe on its senders' tapes. The test that said otherwise had no senders.

**What did not work.** At first a link with no normal made spells, since its scores are against zero. Two tests of lost disks showed false attacks.

**Cost.** One more kind of page, and a longer state file.

**Test.** `floods_that_end_while_no_judge_can_record_them_are_recorded_once` and the three tests after it, in `lab/rig/tests/rig/links.rs`.
