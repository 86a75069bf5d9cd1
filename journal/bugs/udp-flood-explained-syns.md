# A flood of UDP explained a flood of SYNs

**Found by** an independent test of the core, run by a model.

**How it showed.** 3 million packets of UDP a second hid 240,000 SYNs on the same host. The attack never had the vector `syn`.

**Cause.** Eight packets of any harmless class explain one of a hostile shape, as in a new service. That held even where the class was itself the flood.

**Fix.** While an attack of UDP is open on a key, UDP explains no SYN, SYN-ACK, RST or odd flags there.

**What did not work.** Doing so for all shapes was dropped on paper. A flood from random ports has some from amplifiers' ports, and brings ICMP, which would become vectors.

**Cost.** That vector waits for the first note. ICMP, GRE and amplifiers' answers must still be an eighth of the UDP, or a thirty-second.

**Test.** `a_flood_of_udp_explains_no_flood_of_handshakes`, in `lab/replay/tests/traps/floods.rs`.
