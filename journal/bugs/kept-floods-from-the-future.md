# A kept flood that seemed to lie in the future was dropped, or recorded again

**Found by** the simulator, in seeds 31007707 and 33011825.

**How it showed** Two of three clocks stepped back 5 s as the quorum returned, and a kept flood was never recorded. In the other seed a site and its server were an hour ahead. The server later told a peer of what it had kept, and that was recorded a second time, under the date of the telling.

**Cause** With a quorum, a server dropped any kept flood from the future. Without one, it [dated such a flood by its arrival](stamps-that-come-true.md). That is right for a judge's word, but a flood from a peer or a disk may be of any age.

**Fix** Both kinds are set aside, on disk too. One is taken up again if the time leaps past it, as when clocks are put right. The time that it has waited does not count, so a wrong stamp cannot come true. It is dropped after ten minutes.

A larger sweep then showed two more second records. In seed 40146365 a flood that was stamped ahead had long stopped, and was recorded in a moment when the time was not known. Only one that goes on is recorded so now. In seed 40043025 an attack was dated a year ahead, and the first part of its flood was kept under the right date. Such an attack now stands for a kept flood on its victim that was never calm. In seed 50193189 the last word on an ended attack was taken for a judge's new one; it is set aside too.

**What did not work** A stored mark on floods whose dates were once checked was rejected on paper: a server that has just restarted alone can check nothing.

**Cost** A flood is still lost if most clocks stay behind for over ten minutes. A restart forgets the wait, so a stamp that was under ten minutes ahead can come true then. Nothing on the disk can tell that from clocks that were put right.

**Test** `a_kept_flood_outlasts_clocks_that_are_set_back_together_as_the_quorum_returns` and `what_a_peer_keeps_under_a_later_date_is_not_dated_by_its_arrival`, `a_flood_that_was_stamped_ahead_and_has_stopped_waits_for_the_time` and `an_attack_that_a_wrong_clock_dated_stands_for_a_kept_flood_that_was_never_calm`.
