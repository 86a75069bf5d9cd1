# A short blackhole ended a diversion's hold

**Found by** an independent test of the clients, run by a model.

**How it showed** `divert --blackhole --for 2s` on a held /24 left nothing in force, 290 s early.

**Cause** A hold keeps only what is in force, and the order had replaced that.

**Fix** The route remembers, on disk too, that an order put it in the place of a diversion. The hold keeps that diversion.

**What did not work** The reference model had agreed with the plan here, since I had written the same mistake into its rule. It now has the right one.

**Cost** None known. Nothing was measured.

**Test** `a_held_diversion_is_back_when_an_ordered_blackhole_ends`.
