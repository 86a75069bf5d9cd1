# One liar hid a flood by the levels that routers share

**Found by.** An independent test, run by a model.

**How it showed.** A liar's packets of one length hid 1.1 Gbit/s of that length. Its packets to one area of a block hid a carpet.

**Cause.** Lengths and areas were summed untrimmed, at collectors and at judges. The other shared figures, the pool and the prior, already had a bound for each router.

**Fix.** A router adds at most twice an honest router's figure, and one sample. The rest is expected of it alone (`key/surplus.rs`).

**What failed.** Two ways were dropped on paper. Levels for each router take some 500 MB for 100,000 keys and 8 routers. Leaving the loudest routers out makes a service through one router a standing rise, which a liar could confirm.

**Cost.** A hash table in each round of learning. Snapshots have the number 5.

**Test.** `lab/rig/tests/rig/tracker/poison.rs`.
