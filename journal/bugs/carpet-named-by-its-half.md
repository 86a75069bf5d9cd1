# A thin carpet was first named by one of its halves

**Found by** independent tests, run by a model, as one carpet recorded under two lengths.

**How it showed.** A /25 was recorded, and its /24 half a second later. In virtual time that took 31 of 1,162 carpets on a /24 or /26.

**Cause.** A narrow name needs as few as 11 samples. Now and then nearly all of so few fall in one half, or leave half of the sixteenths empty.

**Fix.** A half is named by itself only on 24 destinations, unless the other half has nothing beyond its calm traffic.

**What did not work.** The same was tried for three or four carpets in a block: a name with half of its sixteenths empty was split. Behind one collector, 39 of 40 such floods then had the right names, where none had before. In split cells it changed little. But of 120 random scatterings, 15 had a piece with no name, against 10: the wide name had covered pieces that are under their own floors. It was taken out. Sparing the bystanders costs those pieces.

**Cost.** 3 of the 1,162 are still named twice. The mean delay rose by 10 ms at most.

**Test.** `a_thin_carpet_is_not_first_named_by_one_of_its_halves`, in `lab/replay/tests/traps/carpets.rs`.
