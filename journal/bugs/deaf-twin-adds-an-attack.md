# A collector that had been deaf added an attack of no length

**Found by.** A model, once. It repeated in 2 of 12 scenes with pulses and a twin that is deaf for 10 s at a time.

**How it showed.** An attack of no length was recorded at the moment when the collector heard again, between two real pulses.

**Cause.** The search for the next pulse's last sample also took the last few samples from before the silence. Their distance was negative, so they outweighed all others.

**Fix.** It takes only the samples after the silence.

**Cost.** None.

**Test.** `a_twin_that_is_deaf_at_times_adds_no_attack`, in the rig.

**Still open.** A twin that loses 95% of its datagrams joined two pulses in one of eight scenes. It counts as hearing its routers, and takes the flood for a thin one that needs 11 s of calm. It could report its run as unheard after 2 s without a sample, but every thin flood would then have many runs. We did not build that.
