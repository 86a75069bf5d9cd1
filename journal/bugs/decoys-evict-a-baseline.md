# Liars' decoys evicted a baseline, and its own guard named the customer

**Found by** an independent test of detection, run by a model.

**How it showed.** Three of twelve routers forged floods on 20,000 addresses. A gateway whose traffic had not changed was then named by its two honest routers.

**Cause.** A full table dropped the key that the fewest routers saw. Decoys that three liars shared outranked a key that two honest routers carried. It was picked again as a quiet host.

**Fix.** Each key is charged to a router, and none gives way to another router's: see `crates/victims/src/intake/room.rs`. Liars can get a key picked by an honest router's stray sample, so the charge moves to a router whose own traffic makes it busy.
A router that has no room for its own busy keys counts as cold for those that are picked meanwhile, so a service that gets room late is no attack.

**What did not work.** Nothing else was built. Taking keys from the router that holds most was rejected on paper: an honest guard with many customers looks just like a liar.

**Cost.** A cell can hold three times as many keys at worst, and its attacks besides. For five minutes, a router that was overrun finds only what a cold one would on its new keys. Liars that fill the common room bring that point down to a router's own share.

**Test.** The tests of decoys and of services in `lab/replay/tests/traps/bounds.rs`.
