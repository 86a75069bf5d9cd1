# A few short carpets named their whole /16

**Found by** an independent test, run by a model. Random carpets in the rig found two more forms.

**How it showed** Two /24s got NTP for a second each, and then a third for longer. The /16 was named for about 5 s. A range of 27 /24s across the middle of a /17 named that.

**Cause** The test of parts divided all samples by the whole window. Each short carpet then seemed to be under its floor, and two or three such parts passed for a thin carpet.

**Fix** A part that was flooded for only some of the time counts as one that could be named. Up to eight parts never make a carpet unless they fill over half of it, and its samples must span over half of it.

**What did not work** Counting brief parts was not enough by itself: a thinned block has too few samples of a one-second carpet to time it.

**Cost** Up to eight scattered /24s that are each under their floor are no longer named together.

**Test** `short_carpets_in_turn_do_not_make_their_block_one`, and the random carpets of `carpets/random.rs`.
