# A carpet left the end of its range under no attack

**Found by** an independent test, run by a model.

**How it showed** An even carpet on .1 to .160 was named as the /25, or as the /24, which then ended in mid-flood. The last fifth had no attack.

**Cause** The last /27 was held against the floor or ceiling by itself. A review also dissolved a carpet whose rest was too thin to keep it open.

**Fix** A prefix that touches an open carpet of its shape needs only a third of its density (`carpets/fringe.rs`). A review keeps a carpet whose narrower names would leave more than strays, but less than its floor.

**What did not work** Naming the wider prefix at the onset was rejected by arithmetic. A carpet is named on some 18 samples, and a tenth of a range has at most one of those in 45% of cases.

**Cost** Such an attack can be under its own limit. An end that has under a sixteenth of its neighbour, or under about 8,000 packets a second, can still lack a name. A thin one took up to 16 s to name behind lone vantages, and one of 192 random ranges (seed 38) lacked 13%.

**Test** `the_end_of_a_range_is_named_though_it_is_under_its_own_limit`, and its opposite `a_trickle_beside_a_carpet_is_no_end_of_it`.
