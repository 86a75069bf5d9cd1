# One liar set a flood's size

**Found by** an independent test of detection, run by a model.

**How it showed.** A web server got 175,000 packets a second of NTP through seven routers. The eighth claimed 100 million of web traffic, and that became the recorded peak.

**Cause.** Any one router can mark a class as risen. Each router's rise was held against half of its normal in all risen classes together, so every honest one dropped out. The liar was the only entrance, and f figures or fewer had no bound. It was also left alone when it forged the flood's own class for longer than the flood lasted.

**Fix.** A size counts the classes that have risen without the loudest routers, each against its own normal. A confirmed flood with f entrances or fewer has no size, as at the judge.

**What did not work.** Holding each class against its own normal, and no more. The honest routers' noise in the liar's class then made the peak 475,000.

**Cost.** A few small vectors for each claim.

**Test.** `a_liar_that_swells_a_busy_hosts_own_traffic_does_not_size_its_flood`, in `lab/replay/tests/traps/liars.rs`.
