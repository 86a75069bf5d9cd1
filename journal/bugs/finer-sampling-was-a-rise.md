# Sampling more finely made unchanged traffic an attack

**Found by** an independent test of the core, run by a model.

**How it showed.** 24 routers went from 1 in 8,192 to 1 in 1,024, as the manual advises for small floods. A host's steady UDP was named, and stayed an attack.

**Cause.** A router's own normal is in packets. The normal that routers share, the one from before a key was picked, and those of each length are in samples, so that a liar's weight adds nothing to them. They were now an eighth of the truth.

**Fix.** Each router keeps its samples for each packet twice: as they are now, and averaged as slowly as a normal. Those normals are multiplied by the highest ratio that more than f routers show.

**What did not work.** We weighed three other ways. Making a router cold when its weight falls would chill the witnesses of a flood on a finely sampled port. Rescaling what is stored by the median weight lets liars swing it between two honest rates. Comparing a key's own samples with the router's usual weight would dull keys on fine ports for good.

**Cost.** For a few minutes after such a change, a key that was picked after it has too high a shared normal, so a thin flood on a busy host needs to be larger. After a change to coarser samples that was already so.

**Test.** `lab/replay/tests/traps/rates.rs`.
