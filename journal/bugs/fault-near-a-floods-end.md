# A fault near a flood's end held its attack, and all later ones

**Found by** an independent test of the latest fixes, run by a model. The fix for [blind routers](blind-routers-ended-attacks.md) had brought it in.

**How it showed.** Routers lost 60% of their datagrams from 10 s before a flood stopped, and its attack stayed open for ten minutes. So it did with a template that never came, after a restart in the flood's last seconds. Every later attack in the cell was then held too.

**Cause.** A flood counted as seen through a fault only once the longest window had passed, even if 0.15 s of samples confirmed it. And a page listed its silent routers by the attack that had been out of sight longest.

**Fix.** Each key keeps its `Sight`: the shortest window that last showed the flood. A fault from before that window hides nothing. Where judges add up tables, a sender's own table must have enough samples to stand. A page takes only claims for which the same routers are silent.

**What did not work.** At first a sight counted at once. A flood that came back after a fault then made its routers vouch for calm before the judge had added it up, and the attack ended. They now stay silent for a second after any sight.

**Cost.** Attacks that stopped on different sides of a fault's start need pages of their own. A fault that begins after the last sight still holds that attack, as a silence does.

**Test.** `a_fault_that_begins_shortly_before_a_floods_end_holds_nothing` and `an_attack_that_a_fault_holds_holds_no_later_one`, in `lab/replay/tests/traps/faults.rs`.
