# An attack took the vector and the size of the last flood on its victim

**Found by** the simulator (seed 9701324), and then on real processes by an independent test of the ledger, run by a model.

**How it showed.** After a server had been paused or restarted, a small SYN attack had the vector `ntp` and ten times its size. Policies blackhole by size.

**Cause.** There were two. News that had waited in a paused server's sockets was added to whichever attack was open on its victim. And a server that was behind the log moved the old
attack's times to the new flood. When it read the end, it handed on the old vectors and size under those times.

**Fix.** News belongs to an attack only if it is no older than that. A server gathers what it has heard since the flood last paused apart from the attack's whole profile, and hands
on only that. A kept flood that was merged across an ended attack gives the next one its times and nothing else.

**What did not work.** Nothing else was tried.

**Cost.** A second profile in memory for each open attack. A return that is known only from a collector's memory of its end is recorded with no vector and no size.

**Test.** The first two of `crates/node/tests/node/sizes.rs`.
