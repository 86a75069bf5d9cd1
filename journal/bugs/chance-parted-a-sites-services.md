# Services that began together were a carpet, and a crowd that came 2 s after a carpet hid it

**Found by** a search of generated sites, run by a model. It was meant as the control for a finer test.

**How it showed** Of 432 sites with different services on different addresses, 8 were named, and 34 at four times the rates. Now none is. Behind lone vantages, a crowd that came 2 s after a carpet of ACKs hid it in 4 of 4 scenes, and now in none.

**Cause** The test of whether two things rose together went by packets. One request explains 200 ACKs, so a single missing sample passed for 200. And a block that a crowd explained got no finer samples, and was picked only after 18 ACKs.

**Fix** It is a likelihood ratio of sample counts, at 64 moments. A block gets finer samples whatever explains its rise, and is picked after five ACKs.

**What did not work** Finer steps alone doubled the false attacks. Picking at three ACKs behind lone vantages halved the smallest carpet in some scenes, but doubled their calm pages.

Finer samples showed three older faults, which are mended too. A prior was held against fine samples as if they were coarse. A scan passed for many sources if half of a list of eight were a crowd's. And the 2 s of calm began before a flood's last few samples.

**Cost** A block whose TCP has tripled logs up to eight times the samples until that is learned. A few ends come 0.25 s later. A crowd within half a second mostly still hides such a carpet, since a block keeps 12 of its samples in that time.

**Test** `chance_does_not_part_the_services_of_a_site_that_begin_together` and `nor_does_it_behind_lone_vantages_or_within_a_second`.
