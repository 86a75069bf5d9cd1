# A judge of another cell ended a kept flood whose witnesses were silent

**Found by** an independent test of the core, run by a model.

**How it showed.** With five servers and no quorum, a flood entered through two cells. It stopped in one, and the other fell silent. When the quorum came back the flood was recorded as over.

**Cause.** Servers took a judge's hold only for an open attack. For a kept flood, any judge's calm was enough.

**Fix.** A kept flood is held by the same rule as an open attack. If it is still held when the quorum returns, it is opened.

**Cost.** None was measured. A server that is cut off from the judges that hold the flood still takes its own judge's calm.

**Test.** `a_kept_flood_is_held_like_an_open_attack`, in `crates/node/tests/node/holds.rs`.
