# A second carpet hid the first, and one across the middle of a block had no name

**Found by** an independent test of detection, run by a model.

**How it showed.** 400,000 SYNs a second on 36 addresses around the middle of a /24 read clear throughout. A second /28 in a /24 ended the attack on the first. Two carpets that were named at all got the prefix around both, and dated each other.

**Cause.** A block had one name. The search stopped at the first prefix with traffic in both halves, and gave up if that was not evenly spread. The name also came from a list of 96 destinations, which anything much louder in the block crowded out.

**Fix.** The search goes on into each half. A sender sets aside each carpet that it finds, and the hosts that are eight times as loud as the median, and weighs the rest again. Each carpet is then weighed on its own addresses, and is a part of its own in the claim. Judges take the parts in turn. A half must now stand without its own loudest sixteenth: dropping the two loudest of the whole prefix chose between a wide and a narrow name by chance. An open name needs less, so that it does not flap.

**What did not work.** Naming the prefix around both was considered: it diverts bystanders. Cutting only the tables by their listed destinations cannot see a carpet beside one that is 40 times as loud, so senders cut the samples. A cut row keeps its times, and that let the remains of a /20 begin it again from the longest window; judges now refuse that. Weighing a carpet on its own addresses at first also marked its routers as not to be learned from, which turned standing DNS traffic into an attack after a cold start.

**Cost.** A carpet is weighed two or three times where it was weighed once. Its size is a little short on a busy block, since the baseline is the whole block's. A prefix that is two quarters far apart, each too small for a name, is named 1 s later.

**Test.** The seeded `a_second_flood_in_its_block_neither_ends_a_carpet_nor_goes_unnamed` and `a_carpet_on_any_run_of_addresses_is_named_throughout`, the two `two_carpets_` tests and `a_crowd_at_one_host_hides_no_carpet_around_it`, in `lab/replay/tests/traps/carpets.rs`.

**Still open.** A search of 108 seeds stopped at one pair, a /18 and a far louder /17 behind lone vantages. The judge named the /16 only now and then, so that attack ended and began again. The
`known_bug_behind_lone_vantages_` test shows it. Later seeds were not searched.
