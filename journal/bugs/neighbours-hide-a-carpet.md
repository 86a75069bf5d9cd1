# Traffic elsewhere in its block hid a carpet, or ended its attack

**Found by** a seeded search, in virtual time. It plays a flood alone, and then beside more of itself, another flood or a service. Of 2,400 seeds, 12 hid a flood that was named alone. All were carpets.

**How it showed.** A crowd began on other addresses of the block, and the carpet got no name or lost it. So did a thin carpet beside a heavy one.

**Cause.** There were three. Other traffic explained the carpet's shape, wherever in the block it went. A router beyond its share thinned all classes of a key by the busiest. And a heavy flood had its whole block refreshed from the short windows.

**Fix.** An open carpet is sought among its own addresses too. Each class is thinned by its own count, and a block's less. A short refresh must show every open victim.

**What did not work.** Weighing an open carpet by itself was at first skipped if any finding overlapped it. In a split cell, an unconfirmed one on the whole block always did.

The first fix also sought a new carpet on each side of where the block's samples part, if those sides differed. That raised false attacks, as an independent test of detection, run by a model, found. A failover brought downloads to one half of a /24 and a relay's media to the other. Weighed alone, the media had no other rise to explain it, so its /25 was named. An attacked block learns nothing, so the attack never ended. A carpet that begins with a crowd beside it looks much the same, so the search was taken out. Telling the two apart by when each side began was not tried.

**Cost.** A block is weighed once more for each open carpet in it.

**Test.** `no_company_hides_a_flood` and `a_crowd_on_a_block_whose_halves_hold_different_services_is_no_carpet`, in `lab/replay/tests/traps/visibility.rs`.

**Still open.** A crowd that begins with a carpet, or just before it, can hide or delay it: `known_bug_a_crowd_elsewhere_in_its_block_hides_a_new_carpet` has three such seeds.

Three more have another cause. A block has one normal for each class, so a carpet must triple what all of the block gets of that class: `known_bug_usual_traffic_of_its_class_elsewhere_in_its_block_hides_a_carpet`. Weighing the sides apart did not cure it, since each side still has the whole normal. Sharing that out by the samples at hand would give the flood its own. A fix needs normals for the parts of a block, and was not built.
