# A judge of another cell ended an attack whose witnesses were silent

**Found by** independent tests of detection, of the ledger and of the core, run by models.

**How it showed.** With five servers and two cells, 1.5 s of silence in the flooded cell ended its attack, if the flood had once passed the other cell or was ten minutes old. A gap between the samples of a thin flood did the same. The region read clear, and the flood was recorded twice.

**Cause.** Any judge's calm ended an attack, unless some judge had seen the flood in the last 1.5 s. A judge that was still waiting had no way to say so. One that had never seen the flood counted its ten minutes from the attack's start.

**Fix.** From 0.7 s after it last saw a flood, a judge tells the servers that it holds the attack, and for which cell. A calm says which cells it vouches for: those where it hears all but f, or where it knows who carried the flood at the time. A hold stands unless it is vouched for, and lapses 1 s after its judge last spoke. A calm that has only given up waiting counts ten minutes after any judge saw the flood. Witnesses that fall silent are also no longer forgotten after 4 s while others go on.

**What did not work.** A plain veto was considered. A judge that is cut off from the collectors sees every witness as silent, and would hold each attack for ten minutes. Passing lists of witnesses between judges was considered too: a new judge could find calm before the list came.

**Cost.** One more kind of message between servers, four times a second for each attack that is between its flood and its end.

**Test.** The three tests in `crates/node/tests/node/holds.rs`; `a_judge_says_that_it_holds_an_attack_from_within_a_second_of_silence_for_ten_minutes` in `crates/judge/tests/ends.rs`; `witnesses_that_fall_silent_are_not_forgotten_while_others_go_on` in `lab/replay/tests/traps/silence.rs`.
