# A judge of another cell ended a kept flood whose witnesses were silent

**Found by** an independent test of the core, run by a model.

**How it showed.** With five servers and no quorum, a flood entered through two cells. It stopped in one, and the other fell silent. When the quorum came back the flood was recorded as over.

**Cause.** Servers took a judge's hold only for an open attack. For a kept flood, any judge's calm was enough.

**Fix.** A kept flood is held by the same rule as an open attack. If it is still held when the quorum returns, it is opened. A server that could not hear the hold keeps with its calm the cells that its judge had heard. A hold in any other cell undoes that calm.

**Cost.** None was measured. The kept floods' format is now 3.

**Test.** `a_kept_flood_is_held_like_an_open_attack` and the test after it, in `crates/node/tests/node/holds.rs`.
