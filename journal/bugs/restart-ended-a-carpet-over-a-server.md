# A restart ended a carpet of ACKs over a server

**Found by** an independent test, run by a model.

**How it showed** With 26 s of baselines, a clean restart ended some carpets on /24s that had a web server, and they were not named again.

**Cause** A flood's class cannot be learned, so its prior grows with the traffic that would explain it. In a young key, the other classes' priors turn into rows, and that passed for growth. One request explains 200 ACKs, and a class with under one sample a second had no bound. So a baseline of 29,000 packets a second became 476,000. An open flood keeps its old baseline, but an adopted one took the key's.

**Fix** Priors count as other traffic, and a thin class grows in proportion to one sample a second. An adopted flood takes the growth off its baseline, and has it as an excuse, which ends nothing that has not fallen.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_restart_ends_no_carpet_over_a_server_with_young_baselines` and the two after it, in the rig.
