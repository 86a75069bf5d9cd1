# A judge that was behind on repeats held ends

**Found by** the rig. `a_lossy_judge_delays_no_end` began to fail when an unrelated change moved its random draws. Over 32 seeds, 7 of 128 ends were recorded 3.15 to 3.39 s after the flood, against a limit of 3 s. The test's one seed at 92% loss had been lucky.

**A wrong guess** was that the end waited for that judge to find that it heard too little. A trace of the fold showed that it heard everything: repeats filled every hole, and its weights equalled the others'. So no judge was far better informed than it, and its heartbeats kept it live.

**Cause** Its samples were complete only about a second late, and each live owner had to finish its own test. It also went by complete time to tell that a flood was fading, so it could take a steady turn of a whole second just as the end fell due. In the failing scene the sound judges closed 2.4 and 2.6 s after the flood, and it closed after 3.15 s. Both rules are in 0.8.0, but the rate there was not measured.

**Fix** An owner whose flood is missing from its last complete time takes keen turns once the end is due by the clock. If it has heard half of the calm that it needs and the rest is half a second late, its run says so. Another owner's calm of the whole group then speaks for it, if both saw the flood stop at the same time. If the late samples show the flood after all, its run counts again.

Letting the first judge's calm end the attack alone would have been shorter, but owners must agree, since either may have the wrong baseline. Calling the late owner's run unheard would have started handovers wherever routers export a second late.

**Cost** An owner that is over half a second behind takes up to four more turns for each end, and sends one more version of the run. An owner that keeps up does neither. One that is more than about 1.7 s behind still delays the end.

**Left** At 92% loss, one seed of 64 still had an end after 3.20 s. With other random draws none of 114 did. At 94%, 3 seeds of 30 had one, after 3.15 to 4.15 s. A judge that is only delayed, by 0.6 to 2.5 s, holds no end beyond 2.75 s. The late ends were not traced. `known_bug_a_judge_that_loses_94_per_cent_of_its_pages_can_delay_an_end_beyond_3_s` shows them.

**Test** `a_lossy_judge_delays_no_end`, unchanged, and for the opposite cases `an_end_waits_for_an_owner_that_is_behind_only_until_it_says_that_the_flood_has_stopped`.
