# A flood behind routers with more busy hosts than room read clear

**Found by** an independent test of detection, run by a model, within the hour of the change that caused it.

**How it showed** With 20,000 busy hosts in a cell, 240 kpps on a quiet host was never named, and the region read clear. 0.4.0 named it. One liar that filled the common room did the same to routers with 1,500 hosts.

**Cause** A key that is picked while its router is overrun has no normal, so that a service is not taken for a flood. But only a cold tracker or key raised the doubt that withholds calm.

**Fix** Such a key raises the doubt too, in the longest window. The region then reads unknown. [A later fix](overrun-router-misses-a-flood.md) names the larger floods.

**What did not work** With the doubt in every window, a calm crowd of 32,000 hosts read unknown nearly all the time: some always fill a short window by chance. Limiting it to hosts changed nothing.

**Cost** That calm crowd was in doubt in 1 of 43 readings after its warm-up. A thin flood reads clear until it fills the window. On real processes the first case then read clear in none of the reads, and the liar's in 31%.

**Test** `an_overrun_router_vouches_for_no_calm_beside_a_flood_that_could_be_a_service`.
