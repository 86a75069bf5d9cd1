# One rise for all axes hid floods on a few links, and made one of a scan

**Found by** an independent test of [a fix](few-links-were-late-or-missed.md), run by a model.

**How it showed.** A few SYNs hid a flood of the usual mix, and a game made an attack of them. 6 million packets a second on a /14 read clear. So did a flood beside a liar with a huge normal, now and then.

**Cause.** A witness had one figure, so one kind of traffic replaced another's or added to it. Five blocks passed for one. The liar's normal counted in full, and the doubt that it caused had no hold.

**Fix.** All packets have a rise of their own, which leaves out only what has a single block. Only short UDP with a single block is a game, and that adds nothing to a hostile class. A huge normal counts only while its link is silent, and that doubt lasts 2 s.

**What did not work.** Choosing one of the two figures at the link was dropped on paper: either can then hide the other.

**Cost.** A page holds 168 routers. So 100,000 routers on only three servers get half the budget, by calculation. If a link that is most of its cell moves a part of its traffic to a few small ones, they alarm. So does a game of 400,000 packets a second that starts at once in two blocks.

**Test.** `on_a_few_links_each_kind_of_traffic_has_its_own_size_and_aim` in `lab/rig/tests/rig/links.rs`, and `a_liar_that_claims_a_huge_normal_hides_no_flood_of_the_usual_mix` in `crates/judge/tests/links.rs`.
