# After a cold start in a flood, usual short UDP was a flood for ever

**Found by** an independent test of the core, run by a model.

**How it showed.** Links with 35% short UDP lost their baselines in a SYN flood. When that stopped, they stayed witnesses, so the alarm stayed open and nothing was learned.

**Cause.** A first baseline that was learned under an alarm left out every class of packets.

**Fix.** Notes say whether the flood is of short UDP. If it is not, the baseline keeps short UDP up to a quarter of the packets in no class, which allows for links with 57% of it. If it is, the same happens once the link's short UDP has halved.

**What did not work.** Nothing else was tried.

**Cost.** Until it learns more, such a link takes a short-UDP flood for one from 1.3 times its other packets. A link with over 25% short UDP that a short-UDP flood never reached stays a witness until the alarm closes: it has no way to tell the two apart.

**Test.** `a_cold_start_in_a_flood_does_not_take_the_usual_short_udp_for_one`, in `crates/score/tests/link.rs`.
