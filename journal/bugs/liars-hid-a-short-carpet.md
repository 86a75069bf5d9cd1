# Liars that claimed downloads hid a short carpet

**Found by** an independent test, run by a model.

**How it showed** In a cell of 140 routers with 35 liars, none of eight UDP carpets of 4.5 s was recorded.

**Cause** Each of the f lowest routers could take away as many samples as one sample of the shape's kin explains, which is 3 for that shape and up to 200 for others. It could do so with any traffic, or with a poisoned baseline. So 35 liars took 105 samples from a flood that had about 85.

**Fix** A router takes more than one sample away only if it shows some of the shape's kin.

**What did not work** Forgiving the f lowest wholly was rejected unplayed. In a thin service each router has one sample, so a VPN with five full packets in six would be named in any cell with tens of tolerated liars. Liars that claim the kin give the same samples as that service, so they can still raise the samples that a flood needs.

**Cost** None was measured.

**Test** `liars_that_claim_downloads_hide_no_short_carpet`.
