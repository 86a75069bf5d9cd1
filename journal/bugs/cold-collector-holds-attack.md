# A collector with no baseline held an attack open for ever

**Found by** an independent test of detection, run by a model.

**How it showed.** A VPN gateway got a SYN flood, and one of two collectors was restarted without its state. The attack gained the vector `udp` and never ended.

**Cause.** A cold collector weighs an open attack's key with no normal, so that it cannot end a live attack. The gateway's own traffic was then a flood, and a flooded key learns nothing.

**Fix.** Notes give the kinds of traffic in each attack, and only those are weighed with no normal. That leaves a flood and a service of one kind. For that, a claim says whether its sender is cold, and the judge leaves it out while a warm twin hears the same routers. After the end it stays left out, or it would begin a new attack.

**What did not work.** With only those two changes, the cold twin began a false attack 40 s after the end. Its first normal came out far too low: the samples of a flood that is over are dropped, but their time still counted as calm. That time is now skipped too, and a first normal waits for 1.6 s of samples.

**Cost.** A byte in each claim and in each victim of a note. If every collector is cold and the service is of the flood's own kind, nothing can tell them apart, and the attack stays open until the prefix gets a higher floor or ceiling.

**Test.** The two tests of a cold collector in `lab/replay/tests/traps/cuts.rs`.
