# A router with too many normals made attacks of its services

**Found by** trying each bound at twice its size, in virtual time.

**How it showed.** Three of 128 routers carried 9,216 busy hosts with four classes each. The keys had room, and many were named as soon as the routers were warm.

**Cause.** Beyond twice a router's share, normals were dropped, and nothing remembered that.

**Fix.** None is dropped. Beyond the share the small ones are still pooled, so each of the others takes steady samples, and the room for keys bounds them all.

**What did not work.** Dropping only those with no fresh samples was rejected on paper: an outage would drop them all.

**Cost.** At worst one normal for each class of each key, or some 13 MB for a router that forges them.

**Test.** `a_router_with_four_times_its_share_of_normals_raises_no_attack`, in `lab/replay/tests/traps/bounds.rs`.
