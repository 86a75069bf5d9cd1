# A short pause of one server joined floods

**Found by** an independent tester, on real processes. 0.8.0 has it too.

**How it showed.** In a split cell, one server stood still for 1.2 s just after some floods had ended. A tenth to a quarter of them became one attack with their victim's next flood, 4.2 s later, although two sound judges had heard all of the calm.

**Cause.** The woken judge gave its runs up as unheard, and then found each flood's untested tail. It began a new run on that, at the mean rate of the whole lull, which was mostly calm. So thin a flood needs many seconds of calm to end, and that run held the attack open. The tester guessed this by reading.

**Fix.** The test of such a run's end goes by the rate of the part in which the flood was seen, and by no more than the flood's rate before. The run's own size is measured as it was. It costs one division when a run resumes.

**Test.** `a_judge_that_pauses_just_after_a_flood_does_not_join_it_to_the_next`, in the rig. Without the fix it joins one pair of 40, and shows ends 2 s late.
