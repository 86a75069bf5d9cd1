# Routers that could not show a flood ended its attack

**Found by** an independent test of the core, run by a model.

**How it showed.** In four ways an attack ended in mid-flood, the region read clear, and the flood was recorded again. A collector restarted, and the victim's template came 10 s after another. A collector restarted between two records of long cached flows. Exports were lost for 12 s, and the flood took 4 s to show again. Or 96% of the datagrams were lost.

**Cause.** A router vouched for calm once anything had come from it for 2 s.

**Fix.** `blindness.rs` lists a router as unheard while it has a fault that is newer than the last sight of an open attack, and for that attack's hold afterwards. A fault is unread or unrated records, or the loss of most datagrams. Notes carry the longest hold, since behind lone vantages only the judge knows it. After a start a cache waits 62 s, if an attack is open that this process has not seen.

**What did not work.** On paper: making every silence wait out the hold. A router with few samples is silent all the time, and would never vouch again. Counting any fault was dropped too, since one template that never comes would hold every attack for ten minutes.

**Cost.** One attack that was out of sight held others through the same routers, until [a later fix](fault-near-a-floods-end.md). An attack whose flood ended during a restart ends up to 62 s late if caches carried it.

**Test.** `lab/rig/tests/rig/tracker/unreadable.rs`.
