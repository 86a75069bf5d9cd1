# A carpet that hopped between its /24s had no name

**Found by** an independent test, run by a model.

**How it showed** 300,000 NTP packets a second went to another random /24 of a /16 every 0.1 s. Under 7% of the block was under an open attack, and the region read clear at times. 0.6.0 named the /16. A /20 flapped as its /24s.

**Cause** [An earlier fix](short-carpets-named-their-whole-block.md) counted each part that was flooded briefly as one that could be named. So no number of them was a carpet. In a /20, each /24 was named and took its samples away, and only stretches that ended in the order of their addresses were joined.

**Fix** Only nine brief parts count beyond those that were flooded at once. Six stretches that end one after another are joined in any order, if they fill over half of a prefix. In the rig, the /16 is then named for 88% of 30 s. A /20 with hops of 0.2 s is covered for 84%, where it was 47%.

**What did not work** A /16 whose /24s each get a name, as with hops of 0.5 s, is still not named as a whole. Under half of it is flooded in any window.

**Cost** Dozens of short carpets in ten seconds that get no names of their own name their block again, as in 0.6.0.

**Test** `a_carpet_that_hops_between_the_parts_of_its_block_comes_to_stay_named`.
