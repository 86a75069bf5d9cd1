# The stretches of a thin sweep were named inside it

**Found by** an independent test, run by a model.

**How it showed** In a split cell, 16 carpets of 60,000 packets a second each walked a /20 in 5 s. They made over 118 attacks in 40 s, with peaks of up to twice the truth.

**Cause** One review had 5 to 15 samples, which cannot show motion. So the carpet seemed to have narrowed, and released the stretch where it was.

**Fix** A thin carpet that has lately moved keeps 2.5 s of its hits, and is tested on those.

**What did not work** Using the hits that a moving carpet keeps anyway: those are dropped every 9.6 s, and the motion then lapsed in 4 of 16 carpets. Joining open stretches that fill a prefix, though none has ended: they keep their samples, so the whole starved and ended, and a random carpet lost its name.

An adopted carpet could begin as moving too, which might keep a restart from ending it. That was not tried, since a loud part of any adopted carpet would then count for the whole for 2.5 s.

**Cost** A sweep that stops is seen to narrow up to 2.5 s later.

**Test** `the_stretches_of_a_thin_carpet_that_walks_are_seldom_named_inside_it`. Of eight carpets, one has later attacks in a split cell and none behind lone vantages, where it was eight and five. `a_thin_carpet_that_stops_walking_narrows` holds the opposite case.
