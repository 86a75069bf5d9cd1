# A carpet that walked through its addresses flapped

**Found by** an independent test, run by a model.

**How it showed** A carpet that walked a /24 once in 3 to 6 s became 63 to 101 attacks in 50 s, and up to 19% of its packets went to hosts under no open attack.

**Cause** A review sees one second, so it took the carpet to have narrowed. Each stretch then took its samples away, and no block saw the whole.

**Fix** A review keeps the parts of a carpet whose samples move, and judges those by a whole longest window (`carpets/motion.rs`). A moving stretch is named by the prefix that it and the earlier ones fill (`shard/sweeps.rs`).

**What did not work** The change to reviews alone left a /22 with over 60 attacks. The samples of a /28 have too few addresses to show motion, so the order in which stretches ended counts too.

**Cost** The first half round still makes short attacks: up to 15 at 300,000 packets a second, and more if it is louder. Of 96 random sweeps (`CARPET_SEEDS=4`), that of seed 27 was only half named after 19 s, which is not traced. A loud part of a moving carpet waits up to 10 s for its own name.

**Test** `a_carpet_that_walks_through_its_addresses_comes_to_stay_named`.
