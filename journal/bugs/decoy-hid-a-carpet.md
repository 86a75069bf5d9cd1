# A liar's decoy carpet hid a real one in the same block of a split cell

**Found by** an independent test of the core, run by a model.

**How it showed** One tolerated liar forged a carpet on the first quarter of a /24. The open attack on its last quarter ended five times in 30 s. Behind lone vantages, a second real carpet through one router did the same.

**Cause** A sender lists its carpets by address, unconfirmed ones too. The judge added up only each sender's first, and stopped when that confirmed nothing.

**Fix** It then seeks each carpet that any sender names by itself: the open ones first, and then those with most routers.

**What did not work** Nothing else was tried.

**Cost** A block in which some sender names several carpets can be weighed nine times over.

**Test** `a_decoy_carpet_hides_no_other_in_its_block`.
