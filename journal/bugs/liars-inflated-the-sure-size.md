# Tolerated liars made the sure size ten times the truth

**Found by** an independent test, run by a model.

**How it showed** Half of a flood entered by one router, and half by ten more. Ten liars each claimed a little more than the loudest, and the sure peak read 8.7 million packets a second for 819,000.

**Cause** The f largest figures counted as the largest that remained, and the f smallest were raised to the smallest that remained. With 2f + 1 figures, all were the loudest honest router's. With fewer, each liar counted four times that.

**Fix** The f largest count as typical routers of the whole group, by the lesser of its mean and median, or together as one mean figure of the rest if that is more. Only in a guard are the smallest raised, and only to a typical figure.

**What did not work** No figure is both right for honest routers and beyond the liars' reach, since a flood through two routers gives the same samples as half of it and a liar. These were worked out on the flood above, and not built:

| the f largest count as | that flood reads | an even flood through three routers, with f = 1 |
|---|---|---|
| nothing | 1.0 times the truth | 0.67 |
| the mean of the rest, each | 1.9 | 1.0 |
| **typical routers of the group, or one mean figure** | 1.1 | 1.0 |

The median is zero if under half of the other routers show the flood. An independent test, run by a model, so read 58% of an even flood through 24 of 40. We then tried the typical figure of those that show it, times their share.
That read 73%, but ten liars made 1.38 times the truth of a flood in the rig, which fails this bug's test. So it was not kept.

**Cost** Where f is large, an honest flood through under about 60% of a cell reads lower: 0.36 of the truth through 14 of 40 routers with f = 10, where it read about right. The flood above reads a tenth if nobody lies. The reported size is unchanged. Liars can still add a third, or one honest router's worth.

**Test** `ten_liars_do_not_multiply_the_sure_size`, and the property `liars_add_a_third_or_one_routers_worth_to_a_size_at_most`.
