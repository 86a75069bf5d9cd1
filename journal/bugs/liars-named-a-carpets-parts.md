# Liars added attacks on the parts of a carpet

**Found by** an independent test, run by a model.

**How it showed** Ten liars claimed a flood on a /27 of a carpet that entered by 14 routers. Most carpets gained attacks on their halves, and some ended in mid-flood.

**Cause** Five tests compared two sums that had been trimmed apart. Where liars take the f loudest places, all 14 honest routers count, and elsewhere only 4. The tests were the choice between a node and its pieces, what stands out of an open carpet, whether that has dissolved, and which parts are hit. The fifth, whether a host has most of its block, was not trimmed at all.

**Fix** Each router makes the comparison on its own samples, and the results are trimmed on both sides. A part is held against a typical one that is measured without 2f routers.

**What did not work** Estimating a part by clamped counts, in place of trimmed ones, still named a /22 as its /24s. The liars' part remained the typical one.

**Cost** The test of parts sorts its hits twice more. By claiming the rest of a carpet, liars can still raise the rate from which a part of it stands out. That part is under the carpet's name meanwhile.

**Test** `liars_make_no_part_of_a_carpet_an_attack_of_its_own`. The two tests after it play the opposite.
